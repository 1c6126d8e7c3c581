package alerts

import (
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/wire"
)

// A letter takes kilobytes of memory until it settles, which for a name that is off may be never. So once the outbox has
// many, a long alert writes none until its name has answered a query, and it queries only the names that the directory lists.
// A name holds a slot from its query until its letter settles or stalls.
const (
	// No name is queried while the outbox has fewer unsettled letters than this.
	fewLetters = 1000
	// All alerts share so many slots, but each may always have some.
	sharedSlots = 512
	ownSlots    = 16
	urgentSlots = outbox.UrgentBurst

	// In sixteenths of the outbox's memory: from the first on, even a short alert writes only to names that answer.
	// From the second on, an alert leaves the rest to other mail, but for a few spare letters at a time. Those fit even in a
	// full outbox, so mail for names that are off cannot stop an alert that was accepted.
	mostlyFull   = 12
	nearlyFull   = 15
	spareLetters = 16

	reviewGap = time.Second
	// A query that has stalled keeps its slot this long, though others wait.
	leastStay = 5 * time.Second
	// A listed name has stalled if it is not found within this time.
	longestLookUp = time.Minute
)

type slot struct {
	query *outbox.Query // or none, for a letter
	since time.Duration
}

// short reports whether an alert is like as many single offers. It needs no slots, and its look-ups go ahead of all earlier ones.
func (a *alert) short() bool { return a.size <= 16 && !a.sparing }

func (a *alert) lettersInSlots() (letters int) {
	for _, held := range a.slots {
		if held.query == nil {
			letters++
		}
	}
	return letters
}

func (s *Sender) writesUnasked(a *alert) bool {
	return a.ended.None() && (a.short() || s.door.Unsettled() < fewLetters && s.door.Roomy() && s.log.Room(outbox.NeedOf(a.Urgent), 0))
}

func (s *Sender) hasSlot(a *alert) bool {
	return a.short() || s.slots < sharedSlots || len(a.slots) < ownSlots || a.hurried() && len(a.slots) < urgentSlots
}

func (s *Sender) takeSlot(now time.Duration, r recipient, query *outbox.Query) {
	if r.of.slots == nil {
		r.of.slots = map[int]slot{}
	}
	r.of.slots[r.index], s.slots = slot{query, now}, s.slots+1
}

func (s *Sender) freeSlot(r recipient) {
	a := r.of
	if held, has := a.slots[r.index]; has {
		if s.slots, a.idle = s.slots-1, a.idle && !r.unsent(); held.query != nil {
			s.door.Withdraw(held.query)
		}
		if delete(a.slots, r.index); len(a.slots) == 0 {
			a.slots = nil
		}
	}
}

// holders returns the recipients that have slots.
func (a *alert) holders() (all []recipient) {
	for _, index := range slices.Sorted(maps.Keys(a.slots)) {
		r, _ := a.at(index)
		all = append(all, r)
	}
	return all
}

// withdraw is for an alert that has ended or is forgotten.
func (s *Sender) withdraw(a *alert) {
	for _, r := range a.holders() {
		s.freeSlot(r)
	}
	a.answered, a.idle = nil, false
}

// review frees the slots of names that have stalled, and returns when it must next be called.
func (s *Sender) review(now time.Duration, a *alert) (next time.Duration) {
	if a.short() || len(a.slots) == 0 {
		return wire.Never
	}
	if now < a.reviewAt {
		return a.reviewAt
	}
	wanted := s.slots >= sharedSlots
	for _, r := range a.holders() {
		held, progress := a.slots[r.index], s.door.Progress(r.name())
		switch age := now - held.since; {
		case age < reviewGap, progress == outbox.Moving, progress == outbox.Sought && r.is(listed) && age < longestLookUp:
		case held.query == nil, progress != outbox.Held && !r.is(listed):
			s.freeSlot(r)
		default:
			if progress != outbox.Held { // many may have gone off since they were listed
				s.office.Watch(now, a.roster)
			}
			if wanted && age >= leastStay {
				s.freeSlot(r)
			}
		}
	}
	a.reviewAt = now + reviewGap
	return a.reviewAt
}

// A roster is an alert's unsent names, as the directory watches them. It is a [post.Roster].
type roster struct {
	*alert
	wake func()
}

// watch has the directory watch a long alert from when it has to wait, and as long as it needs some name.
func (s *Sender) watch(now time.Duration, a *alert) {
	switch {
	case a.unsent == 0 || !a.ended.None() && s.knowsUnsent(a):
		s.unwatch(a)
	case a.roster == nil && !a.short() && (!s.writesUnasked(a) || now < a.retryAt):
		a.roster = &roster{a, s.wake}
		s.office.Watch(now, a.roster)
	}
}

func (s *Sender) unwatch(a *alert) {
	if a.roster != nil {
		s.office.Unwatch(a.roster)
		a.roster = nil
	}
}

// Urgent has its names polled ahead of those of other alerts.
func (a *roster) Urgent() bool { return a.alert.Urgent }

func (a *roster) Next(from wire.ID) (wire.ID, bool) {
	for _, p := range a.from(from) {
		if r, _ := a.at(int(uint16(p))); r.unsent() {
			return p.id(), true
		}
	}
	return 0, false
}

func (a *roster) SetListed(_ time.Duration, id wire.ID, up bool) {
	for r := range a.withID(id) {
		if up && !r.is(listed) && r.unsent() {
			a.idle = false
			a.wake()
		}
		r.set(polled, true)
		r.set(listed, up)
	}
}

func (a *roster) Listed(id wire.ID) bool {
	for r := range a.withID(id) {
		return r.is(listed)
	}
	return false
}
