package invite

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

var (
	authority = identity.NewKeys(identity.Seed{1})
	errKilled = errors.New("killed")
)

func member(name identity.Name) identity.Membership {
	network := identity.Network{Name: "harborline", Authority: authority.Public().Verify}
	return identity.Membership{Network: network, Certificate: identity.Issue(authority, name, authority.Public())}
}

type rows map[string][]byte

func (r rows) String() string { return fmt.Sprintf("%s", map[string][]byte(r)) }

// A home is a Node and a Host that can be killed before or after any effect. The fault search has real nodes.
type home struct {
	porter  *Porter
	Self    identity.Membership
	now     time.Time
	skew    time.Duration // of its time of day
	others  int           // friends, beyond the first
	linked  bool
	keys    identity.Generation // of every other name
	revoked bool
	role    bool // every other name is one
	fuse    int  // the steps until it is killed, or negative
	rows    rows
	writes  int // of rows
	tray    []mail.Message
	waiting []mail.Offer
	sent    map[string]mail.Outcome
	added   []identity.Card
	removed map[identity.Name]int
	giveUps uint64
}

func newHome(name identity.Name) *home {
	h := &home{Self: member(name), now: time.Unix(2e9, 0), rows: rows{}, sent: map[string]mail.Outcome{}, removed: map[identity.Name]int{}}
	h.restart()
	return h
}

func (h *home) restart() {
	h.porter, h.fuse = &Porter{Node: h, Host: h, Self: h.Self, Began: h.running()}, -1
}

func (h *home) do(effect func()) error {
	for _, step := range []func(){effect, func() {}} {
		if h.fuse == 0 {
			return errKilled
		}
		h.fuse--
		step()
	}
	return nil
}

func (h *home) Keys(identity.Name) (identity.Generation, bool) { return h.keys, h.revoked }

func (h *home) running() time.Duration                   { return h.now.Sub(time.Unix(0, 0)) }
func (h *home) Wall() time.Time                          { return h.now.Add(h.skew) }
func (h *home) Random() string                           { return rand.Text() }
func (h *home) Role(identity.Name) (identity.Role, bool) { return identity.Role{}, h.role }

func (h *home) LastGiveUp() uint64              { return h.giveUps }
func (h *home) Removals(name identity.Name) int { return h.removed[name] }
func (h *home) Befriend(c identity.Card) error  { return h.do(func() { h.added = append(h.added, c) }) }

func (h *home) Sent(_ time.Duration, id string) (mail.Outcome, error) { return h.sent[id], nil }
func (h *home) IDOf(_ time.Duration, o mail.Offer) (string, error)    { return o.IdempotencyKey, nil }

func (h *home) RemoveFriend(name identity.Name) error {
	return h.do(func() { h.added, h.removed[name] = nil, h.removed[name]+1 })
}

func (h *home) Rows(time.Duration, state.Key) (all []state.Row, _ error) {
	for _, name := range slices.Sorted(maps.Keys(h.rows)) {
		all = append(all, state.Row{Name: name, Value: h.rows[name]})
	}
	return all, nil
}

func (h *home) Letters(time.Duration) ([]mail.Message, error) {
	for i := range h.tray {
		h.tray[i].Entry = mail.Entry{byte(i), byte(i >> 8)}
	}
	return slices.Clone(h.tray), nil
}

func (h *home) apply(c state.Change) {
	maps.DeleteFunc(h.rows, func(name string, _ []byte) bool {
		key := keyOf(identity.Name(name))
		return slices.Contains(c.Drop, key) || slices.ContainsFunc(c.Delete, func(r state.Range) bool { return reflect.DeepEqual(r, state.Only(key)) })
	})
	for _, put := range c.Put {
		h.rows[put.Name], h.writes = put.Value, h.writes+1
	}
	h.tray = slices.DeleteFunc(h.tray, func(m mail.Message) bool { return slices.Contains(c.Free, m.Entry) })
}

func (h *home) Commit(_ time.Duration, c state.Change, done func(error)) {
	done(h.do(func() { h.apply(c) }))
}

func (h *home) CommitAndSend(_ time.Duration, c state.Change, o mail.Offer, done func(mail.Accepted, error)) {
	done(mail.Accepted{ID: o.IdempotencyKey}, h.do(func() {
		h.apply(c)
		h.waiting, h.sent[o.IdempotencyKey] = append(h.waiting, o), mail.Outcome{State: mail.Pending}
	}))
}

// Cancel comes too late for the first that waits.
func (h *home) Cancel(_ time.Duration, id string, done func(mail.Outcome, error)) {
	err := h.do(func() {
		if i := slices.IndexFunc(h.waiting, func(o mail.Offer) bool { return o.IdempotencyKey == id }); i > 0 {
			h.waiting, h.sent[id] = slices.Delete(h.waiting, i, i+1), mail.Outcome{State: mail.Failed, Reason: mail.Expired}
		}
	})
	done(h.sent[id], err)
}

func (h *home) Friends() map[identity.Name]bool {
	all := map[identity.Name]bool{"first": true}
	for _, card := range h.added {
		all[card.Membership.Certificate.Name] = h.linked
	}
	for i := range h.others {
		all[identity.Name(fmt.Sprint("other-", i))] = false
	}
	return all
}

// Tend goes on until the porter has nothing more to do at once.
func (h *home) Tend() (err error) {
	for pace := Busy; pace == Busy && err == nil; {
		h.porter.Tend(h.running(), func(next Pace, failure error) { pace, err = next, failure })
		for edit, due := h.porter.NextEdit(h.running()); due; edit, due = h.porter.NextEdit(h.running()) {
			var failure error
			if edit.Card == nil {
				failure = h.RemoveFriend(edit.Name)
			} else {
				failure = h.Befriend(*edit.Card)
			}
			h.porter.Edited(h.running(), edit, failure)
			pace, err = Busy, cmp.Or(err, failure)
		}
	}
	return err
}

func (h *home) Invite(name identity.Name, address string, life time.Duration) (i client.Invitation, err error) {
	h.porter.Invite(h.running(), name, address, life, func(got client.Invitation, failure error) { i, err = got, failure })
	return i, err
}

func (h *home) Accept(name identity.Name, address string) (i client.Invitation, err error) {
	h.porter.Accept(h.running(), name, address, func(got client.Invitation, failure error) { i, err = got, failure })
	return i, err
}

func (h *home) End(name identity.Name) (i client.Invitation, err error) {
	h.porter.End(h.running(), name, func(got client.Invitation, failure error) { i, err = got, failure })
	return i, err
}

func (h *home) All() (all []client.Invitation, err error) {
	h.porter.All(h.running(), func(got []client.Invitation, failure error) { all, err = got, failure })
	return all, err
}

func (h *home) book() *book { b, _ := h.porter.read(h.running()); return b }

// oldFile is the book as v0.6 would have saved it.
func (h *home) oldFile() []byte {
	b := h.book()
	file, _ := json.Marshal(map[string]any{"Clock": b.Clock, "Wall": b.Wall, "Talks": b.talks})
	return file
}

// upgrade restarts a home with such a file, and the words that v0.6 had listed as taken back.
func (h *home) upgrade(file []byte, takenBack ...string) {
	h.restart()
	h.porter.Import(h.running(), file, func(word string) bool { return slices.Contains(takenBack, word) }, func(error) {})
	h.Tend()
}

// putBack restarts a home on an image that has written each of its rows again before the later ones turn up.
func (h *home) putBack(image rows) {
	for name, value := range image {
		if later, forked := h.rows[name]; forked {
			value = merge(later, value)
		}
		h.rows[name] = value
	}
	h.restart()
	h.Tend()
}

func (h *home) name() identity.Name { return h.Self.Certificate.Name }

func (h *home) deliver(to *home) {
	if len(h.waiting) > 0 {
		o := h.waiting[0]
		h.waiting, h.sent[o.IdempotencyKey] = h.waiting[1:], mail.Outcome{State: mail.Delivered}
		to.tray = append(to.tray, mail.Message{ID: o.IdempotencyKey, From: h.name(), Body: o.Body})
	}
}

func (h *home) state() client.InvitationState {
	all, _ := h.All()
	return append(all, client.Invitation{})[0].State
}

func settle(a, b *home) {
	for range 40 {
		a.Tend()
		a.deliver(b)
		a, b = b, a
	}
}
