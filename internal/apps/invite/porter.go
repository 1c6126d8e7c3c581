package invite

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// MostOpen is how many invitations may wait for the owner, and how many of the owner's may wait for others.
	MostOpen = 64
	// mostTalks counts those that have ended too.
	mostTalks = 4 * MostOpen
)

// A Node is what a porter works with.
type Node interface {
	Now() time.Time
	// Load returns what Save was last given, or nothing. Save replaces it whole, and durably.
	Load() ([]byte, error)
	Save([]byte) error
	// Letters returns the oldest in the porter's tray, and a cursor for Free.
	Letters() ([]mail.Message, string, error)
	Free(cursor string) error
	Send(mail.Offer) (mail.Accepted, error)
	Sent(id string) (mail.Outcome, error)
	Cancel(id string) (mail.Outcome, error)
	// Friends says of each whether its link is up.
	Friends() map[identity.Name]bool
	Befriend(identity.Card) error
	RemoveFriend(identity.Name) error
	// Removals counts those of each name, also while the node was stopped.
	Removals() (map[identity.Name]int, error)
}

// A Porter keeps one node's invitations. It saves each step before it acts on it, so a crash only makes it repeat one.
// It is safe for concurrent use, but only one goroutine may call Tend.
type Porter struct {
	Node Node
	Self identity.Membership

	mu      sync.Mutex
	saved   *book                   // nil until it is read
	trouble map[identity.Name]error // why a card was not added
}

// A book is what is saved.
type book struct {
	Talks []talk   // oldest first
	Heard []string // the ids of the letters that last changed them, which may not be freed yet

	removals map[identity.Name]int // as it was read
}

// with returns a name's talk. One that stays blank is forgotten.
func (b *book) with(name identity.Name) *talk {
	i := slices.IndexFunc(b.Talks, func(t talk) bool { return t.Name == name })
	if i < 0 {
		i, b.Talks = len(b.Talks), append(b.Talks, talk{Name: name, Removals: b.removals[name]})
	}
	return &b.Talks[i]
}

func (b *book) count(counts func(*talk) bool) (n int) {
	for i := range b.Talks {
		if counts(&b.Talks[i]) {
			n++
		}
	}
	return n
}

func (b *book) tidy(now time.Time, present map[identity.Name]bool) {
	var kept []talk
	surplus := b.count(func(t *talk) bool { return t.Stage != "" }) - mostTalks
	for _, t := range b.Talks {
		if t.Stage == "" {
			continue
		}
		_, listed := present[t.Name]
		if t.follow(now, listed, b.removals[t.Name]); t.age(now) || surplus > 0 && !t.open() && t.Owed != sayWelcome && !t.Undo {
			surplus--
		} else {
			kept = append(kept, t)
		}
	}
	b.Talks = kept
}

// read returns a copy of the book as it is at that time. It needs the mutex.
func (p *Porter) read(now time.Time) (book, error) {
	if p.saved == nil {
		data, err := p.Node.Load()
		if err != nil {
			return book{}, err
		}
		if p.saved = new(book); json.Unmarshal(data, p.saved) != nil { // the owners can say it all again
			p.saved = new(book)
		}
	}
	removals, err := p.Node.Removals()
	if err != nil {
		return book{}, err
	}
	b := *p.saved
	b.removals = removals
	b.tidy(now, p.Node.Friends())
	return b, nil
}

// edit keeps a change only if it is saved, and returns the talks as they then are.
func (p *Porter) edit(change func(b *book, now time.Time) error) ([]talk, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.Node.Now()
	b, err := p.read(now)
	if err == nil {
		err = change(&b, now)
	}
	if b.tidy(now, p.Node.Friends()); err != nil || slices.Equal(b.Talks, p.saved.Talks) {
		return b.Talks, err
	}
	data, _ := json.Marshal(b)
	if err := p.Node.Save(data); err != nil {
		return nil, fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	p.saved = &b
	return b.Talks, nil
}

// Tend reads letters, adds friends, and sends what is owed. It is due at a start, when the tray grows or the friends change,
// and after an owner's call. It reports whether it read any, since there may be more.
func (p *Porter) Tend() (busy bool, _ error) {
	letters, cursor, closed := p.Node.Letters()
	if closed != nil {
		_, err := p.edit(func(*book, time.Time) error { return nil }) // the friends may change meanwhile
		return false, errors.Join(closed, err)
	}
	_, err := p.edit(func(b *book, now time.Time) error { b.hear(now, letters); return nil })
	if err == nil && len(letters) > 0 {
		err = p.Node.Free(cursor)
	}
	if err != nil {
		return false, err
	}
	var failures error
	talks, err := p.edit(func(b *book, now time.Time) error { failures = p.addFriends(b, now); return nil })
	for _, t := range talks {
		if t.Owed != "" && t.Stage != agreed {
			err = errors.Join(err, p.send(t))
		}
	}
	return len(letters) > 0, errors.Join(failures, err)
}

func (b *book) hear(now time.Time, letters []mail.Message) {
	var ids []string
	for _, m := range letters {
		ids = append(ids, m.ID)
		l, ok := readLetter(m.Body)
		if !ok || slices.Contains(b.Heard, m.ID) {
			continue
		}
		t := b.with(m.From)
		before := *t
		if t.hear(now, l, m.Age); b.count(func(t *talk) bool { return t.Stage == received }) > MostOpen {
			*t = before
		}
	}
	b.Heard = ids
}

// addFriends runs under the mutex, so that no owner is told of a withdrawal that came too late.
func (p *Porter) addFriends(b *book, now time.Time) (failures error) {
	p.trouble = map[identity.Name]error{}
	for i := range b.Talks {
		t := &b.Talks[i]
		if t.Undo {
			failures = errors.Join(failures, p.undo(t))
		}
		if t.Stage != agreed {
			continue
		}
		if err := p.befriend(t); err != nil {
			p.trouble[t.Name], failures = err, errors.Join(failures, err)
		} else {
			t.enter(friends, now, Life)
			t.Card = ""
		}
	}
	return failures
}

// undo removes a friend who withdrew before it had this node's card. It would never link, and every catch-up would wait for it.
func (p *Porter) undo(t *talk) (err error) {
	if linked, listed := p.Node.Friends()[t.Name]; listed && !linked {
		err = p.Node.RemoveFriend(t.Name)
	}
	t.Undo = err != nil
	return err
}

// befriend drops a card's radios, since those name devices of this machine, and no owner has looked at the card.
func (p *Porter) befriend(t *talk) error {
	card, err := identity.ParseCard(t.Card)
	if err != nil {
		return err
	}
	if name := card.Membership.Certificate.Name; name != t.Name {
		return fmt.Errorf("it sent the card of %s", name)
	}
	if card.Address, err = folder.ParseFriendAddress(card.Address); err != nil {
		return err
	}
	card.Address = withoutRadios(card.Address)
	return p.Node.Befriend(card)
}

func withoutRadios(address string) string {
	return strings.Join(slices.DeleteFunc(strings.Fields(address), serial.IsAddress), " ")
}

// send first cancels the letter before, so that at most one waits for each name.
func (p *Porter) send(t talk) (err error) {
	var before mail.Outcome
	if t.Sent != "" {
		before, _ = p.Node.Cancel(t.Sent) // one that arrives all the same does no harm
	}
	var sent mail.Accepted
	if unheardOf := t.Theirs == "" && (before.NeverLeft || before.Reason == mail.Expired); t.Owed != sayNo || !unheardOf {
		if sent, err = p.Node.Send(t.offer(p.Self)); err != nil {
			return err
		}
	}
	_, err = p.edit(func(b *book, _ time.Time) error {
		current := b.with(t.Name)
		if current.Sent = sent.ID; current.Key == t.Key {
			current.Owed = ""
		}
		return nil
	})
	return err
}
