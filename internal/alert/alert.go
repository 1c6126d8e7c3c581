// Package alert sends one message to a list of names, as fast as the node takes it.
//
// It is an ordinary client of the mailbox. An alert is on disk before its first offer, and each offer has an idempotency
// key, so a restart goes on where it was and repeats nothing, however little of the progress had been saved.
package alert

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	dirName = "alerts"
	// maxAlerts are remembered. A further one takes the place of the oldest that has nothing left to offer.
	maxAlerts = 16
)

// ErrNoSuchAlert answers an id that the node never had, or has forgotten.
var ErrNoSuchAlert = errors.New("no alert has this id")

// A Mailbox is a node's outgoing mail. Its methods are safe for concurrent use.
type Mailbox interface {
	Send(mail.Offer) (mail.Accepted, error)
	Sent(id string) (mail.Outcome, error)
	Cancel(id string) (mail.Outcome, error)
	IDOf(mail.Offer) (string, error)
	OutcomeGrowth() <-chan struct{}
}

// A Sender holds one node's alerts. It is safe for concurrent use.
type Sender struct {
	mailbox Mailbox
	dir     string
	log     func(format string, args ...any)
	wake    chan struct{}

	mu     sync.Mutex // guards the alerts, and their files. Only Run changes a recipient, so it reads them without.
	alerts []*alert   // oldest first
}

// An alert is also the contents of its file.
type alert struct {
	client.Alert
	Key string `json:"key"`

	next    int // the recipient to offer it to next
	changed bool
	savedAt time.Time
}

// Open returns the sender for a node's data folder. An alert that cannot be read is logged, and left alone.
func Open(dataDir string, mailbox Mailbox, log func(format string, args ...any)) *Sender {
	s := &Sender{mailbox: mailbox, dir: filepath.Join(dataDir, dirName), log: log, wake: make(chan struct{}, 1)}
	files, _ := os.ReadDir(s.dir) // there is no folder before the first alert
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		a, path := new(alert), filepath.Join(s.dir, file.Name())
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, a)
		}
		if err != nil || s.path(a) != path {
			log("the alert in %s cannot be read, so it goes to no further names: %v", path, err)
			continue
		}
		s.alerts = append(s.alerts, a)
	}
	slices.SortFunc(s.alerts, func(a, b *alert) int { return a.At.Compare(b.At) })
	return s
}

func (s *Sender) path(a *alert) string { return filepath.Join(s.dir, a.ID+".json") }

func (s *Sender) save(a *alert) error {
	text, err := json.Marshal(a)
	if err == nil {
		err = folder.MakeDir(s.dir)
	}
	if err == nil {
		err = folder.Save(s.path(a), string(text))
	}
	if a.savedAt = time.Now(); err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	a.changed = false
	return nil
}

// digest stands for texts in 32 letters.
func digest(texts ...any) string {
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "%q", texts)))
}

// Start begins to send an offer to each name, and returns once that is on disk. The deadline counts from now for all.
// With the same key and body, no name gets the message twice, also if the list has changed.
func (s *Sender) Start(offer mail.Offer, names []identity.Name) (client.Alert, error) {
	if offer.IdempotencyKey == "" {
		offer.IdempotencyKey = rand.Text()
	}
	key, now := digest(offer.IdempotencyKey, offer.Body), time.Now().UTC()
	a := &alert{Key: key, Alert: client.Alert{
		ID: client.AlertPrefix + digest(key, names), Body: append([]byte{}, offer.Body...), Urgent: offer.Urgent, At: now, Until: now.Add(offer.Deadline),
	}}
	for _, name := range names {
		a.Recipients = append(a.Recipients, client.Recipient{To: string(name), State: client.Unsent})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if first := s.find(a.ID); first != nil {
		return first.summary(), nil
	}
	oldest := slices.IndexFunc(s.alerts, func(a *alert) bool { return a.summary().Unsent == 0 })
	if len(s.alerts) >= maxAlerts && oldest < 0 {
		return client.Alert{}, &mail.Busy{Cause: fmt.Sprintf("%d alerts are still going out", len(s.alerts)), RetryAfter: 10 * time.Second}
	}
	if err := s.save(a); err != nil {
		return client.Alert{}, err
	}
	if len(s.alerts) >= maxAlerts {
		os.Remove(s.path(s.alerts[oldest])) // one that stays is only shown again
		s.alerts = slices.Delete(s.alerts, oldest, oldest+1)
	}
	s.alerts = append(s.alerts, a)
	s.nudge()
	return a.summary(), nil
}

// Cancel offers an alert to no further names, and cancels its messages that are pending.
func (s *Sender) Cancel(id string) (client.Alert, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.find(id)
	if a == nil {
		return client.Alert{}, ErrNoSuchAlert
	}
	a.Cancelled, a.changed = true, true
	s.nudge()
	return a.summary(), s.save(a)
}

// Get returns an alert with its recipients.
func (s *Sender) Get(id string) (client.Alert, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := s.find(id)
	if a == nil {
		return client.Alert{}, ErrNoSuchAlert
	}
	whole := a.summary()
	whole.Recipients = slices.Clone(a.Recipients)
	return whole, nil
}

// List returns the alerts without their recipients, oldest first.
func (s *Sender) List() []client.Alert {
	s.mu.Lock()
	defer s.mu.Unlock()
	list := []client.Alert{}
	for _, a := range s.alerts {
		list = append(list, a.summary())
	}
	return list
}

func (s *Sender) find(id string) *alert {
	if i := slices.IndexFunc(s.alerts, func(a *alert) bool { return a.ID == id }); i >= 0 {
		return s.alerts[i]
	}
	return nil
}

func (s *Sender) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (a *alert) summary() client.Alert {
	s := a.Alert
	s.Recipients = nil
	for _, r := range a.Recipients {
		switch r.State {
		case client.Unsent:
			s.Unsent++
		case client.Pending:
			s.Pending++
		case client.Delivered:
			s.Delivered++
		default:
			s.Failed++
		}
	}
	return s
}
