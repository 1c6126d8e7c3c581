package mail

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// MaxAlertNames is the most names that one alert can have.
const MaxAlertNames = 50_000

// ErrNoSuchAlert answers an id that the node never had, or has forgotten.
var ErrNoSuchAlert = errors.New("no alert has this id")

// ErrAlertMayBeLost is an ErrNoSuchAlert of a node that cannot rule out a loss.
var ErrAlertMayBeLost = fmt.Errorf("%w, unless it was lost with a disk: then some names may have it and others not", ErrNoSuchAlert)

// Unsent is the state of a name that an alert has no message for yet.
const Unsent State = "unsent"

// An Alert is one message to a list of names.
type Alert struct {
	Fields
	ID       string
	Key      string // alerts with one key have one body, and share their message to a name
	NewKey   bool   // the node has just made it up, so no earlier alert can have had it
	GivenKey string // the idempotency key of a request, if Key is only derived from that
	Body     []byte
	Urgent   bool
	Deadline time.Duration
	At       time.Time       // only to be shown
	Names    []identity.Name // each once
	Begun    Entry           // its place in the node's log, among those of the inbox; only [Questions] have it
	// KeyWith returns the Key that a request would have with other fields. It may be nil.
	KeyWith func(Fields) string
}

// Offer is its message to one name.
func (a *Alert) Offer(to identity.Name) *Offer {
	return &Offer{To: to, Fields: a.Fields, Body: a.Body, Urgent: a.Urgent, IdempotencyKey: a.Key + " " + string(to)}
}

// An OldAlert is one that was started before alerts were kept in the log.
type OldAlert struct {
	Alert
	Age       time.Duration
	Cancelled bool
	Saved     []Outcome // for each name, and perhaps out of date
}

// An AlertState says how far an alert has come. It has Recipients in place of Names, if they were asked for.
type AlertState struct {
	Left time.Duration // until its deadline, whatever the time of day has done since
	Alert
	Cancelled  bool
	Counts     map[State]int
	Inherited  bool   // from an earlier boot, with no catch-up since it began
	Lost       int    // names that went with a disk, which count as failed
	RollCall   string // for a question, the id of [Questions.First]
	Corrects   string // for a question, [Questions.Corrects]
	Recipients Recipients
	Repeats    []AlertState // in the answer to a cancel: the alerts that ask it again
}

// Recipients yields an alert's names as they stood at one moment, in the order of its list. Any goroutine may call it.
type Recipients func(yield func(Recipient) bool)

// All returns them together, which takes many times the memory. It is nil if they were not asked for.
func (r Recipients) All() []Recipient {
	if r == nil {
		return nil
	}
	return slices.Collect(iter.Seq[Recipient](r))
}

// A Recipient is one name of an alert. It has no id while it has no message.
type Recipient struct {
	Outcome

	// Why it is still unsent, if that is known.
	Refusal    error
	WaitingFor string // ForName or ForAnswer
}
