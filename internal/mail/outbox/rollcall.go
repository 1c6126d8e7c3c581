package outbox

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A rollCall hears every member of a role before a letter moves or leaves, if that letter may have been sent by a run of which
// this disk knows nothing. Any start may be one from an image, and the friends that would show it may be off.
//
// A member that has the letter shows that by its last. Either the log lacks that number, and the node catches up. Or the letter
// still has it, and so stays with that member.
//
// To wait for a silent member would stop the role's mail after a power cut, whenever one has drowned. So the call ends soon after
// the first answer of a member that could serve. The question to a silent one stays open. So that is heard as soon as it is back, and
// no later letter needs another call.
type rollCall struct {
	letters  []*message // that it is for; it is over if there are none
	began    time.Duration
	ends     time.Duration // or 0 until such an answer
	silentAt time.Duration // since when each of the others has missed one, or 0
}

// The others get as long again as the first answer took, within these bounds.
const (
	shortestRollCall = 2 * time.Second
	longestRollCall  = 10 * time.Second
)

// callRoll is for a letter from an earlier run, or one whose key may have had a first try there.
func (s *switchboard) callRoll(m *message) {
	if h := s.hunt(m.role); h.needsRoll() {
		h.roll.letters = append(h.roll.letters, m)
	}
}

func mayRepeat(offer *mail.Offer) bool { return offer.IdempotencyKey != "" && !offer.NewKey }

func (h *hunt) needsRoll() bool {
	names, _ := h.polled()
	return len(names) > 1 && slices.ContainsFunc(names, h.o.roles.uncalled)
}

// A stand is the number that a letter from an earlier run had for a member, until it was taken back.
type stand struct {
	*message
	member identity.Name
	was    mark.Mark
}

// recall is for a handed letter that is about to get a new number.
func (h *hunt) recall(m *message) {
	if h.o.roles.unheard(h.member) && !h.o.log.Fresh(m.number) {
		h.recalled = append(h.recalled, stand{m, h.member, m.number})
	}
}

// hearReached takes a member's new last. If this log did not send that letter, those that stood before it may have arrived too.
func (s *switchboard) hearReached(d *destination) {
	for _, h := range s.hunts {
		h.recalled = slices.DeleteFunc(h.recalled, func(r stand) bool { return !r.pending() })
		for _, r := range h.recalled {
			if r.member != d.name || !d.reached(r.was) || r.to.name != h.role {
				continue
			}
			if last := s.o.catalog.withNumber(d.last.Mark); last == nil || last.final == nil && !last.left {
				r.posting = astray
			}
		}
	}
}

func (s *switchboard) unheard(member identity.Name) bool {
	_, heard := s.lasts[member]
	return !heard
}

func (s *switchboard) uncalled(member identity.Name) bool {
	return s.unheard(member) && !slices.ContainsFunc(s.absent, func(p *Query) bool { return p.To == member })
}

// dropReturned ends the questions to absent members that have answered, or never will.
func (s *switchboard) dropReturned() {
	s.absent = slices.DeleteFunc(s.absent, func(p *Query) bool {
		over := !s.unheard(p.To) || s.o.Self.Notices.Revoked(p.To)
		if over {
			s.o.withdrawAll(p)
		}
		return over
	})
}

// awaitsRoll reports whether a letter must not begin to leave for that reason.
func (s *switchboard) awaitsRoll(m *message) bool {
	h := s.find(m.role)
	return h != nil && len(h.roll.letters) > 0 && !m.begun
}

// hear takes a member's answer to a question of this outbox.
func (s *switchboard) hear(d *destination) {
	if _, heard := s.lasts[d.name]; heard {
		return
	}
	if s.lasts == nil {
		s.lasts = map[identity.Name]mark.Mark{}
	}
	s.lasts[d.name] = d.last.Mark
}

// hearLost takes a new last that the log has lost. That letter was still on its way as its member first answered.
func (s *switchboard) hearLost(d *destination) {
	if _, heard := s.lasts[d.name]; heard {
		s.lasts[d.name] = d.last.Mark
	}
}

// advanceRoll reports whether the call goes on, and until when at most.
func (h *hunt) advanceRoll(now time.Duration) (next time.Duration, calling bool) {
	if len(h.roll.letters) == 0 {
		return wire.Never, false
	}
	names, _ := h.polled()
	if next = h.askRoll(now, names); now < next {
		return next, true
	}
	if h.roll.ends != 0 && h.roll.ends <= now {
		h.probes = slices.DeleteFunc(h.probes, func(p *Query) bool {
			silent := h.o.roles.uncalled(p.To)
			if silent {
				h.o.roles.absent = append(h.o.roles.absent, p)
			}
			return silent
		})
	}
	h.roll = rollCall{}
	for _, name := range names {
		if q := h.o.queueOf(name); q != nil {
			h.o.queues.Hasten(q, now)
		}
	}
	return wire.Never, false
}

// askRoll returns when the call ends, as things stand.
func (h *hunt) askRoll(now time.Duration, names []identity.Name) (ends time.Duration) {
	o, r := h.o, &h.roll
	for len(r.letters) > 0 && r.letters[0].final != nil {
		r.letters = r.letters[1:]
	}
	if len(r.letters) == 0 || !h.needsRoll() {
		return now
	}
	if h.probe(now, names, r.letters[0], maillog.Last); len(h.probes) == 0 { // the disk is full, and only outcomes can make room
		return now
	}
	r.began = cmp.Or(r.began, now)
	wouldServe := func(p *Query) bool {
		with := func(m *message) bool { return m.to.name == p.To } // a former member keeps the letters that have left
		return p.answered && !p.message.to.queue.claimant.waits() && (slices.Contains(h.members(), p.To) || slices.ContainsFunc(r.letters, with))
	}
	if r.ends == 0 && !slices.ContainsFunc(h.probes, wouldServe) {
		return wire.Never
	}
	r.ends = cmp.Or(r.ends, now+min(max(now-r.began, shortestRollCall), longestRollCall))
	// A member is not yet silent while its way is slow, or its queue waits for a friend to time a replayed letter. Nor is it just
	// after that, as its first look-up counts as a miss.
	latest := r.ends + longestRollCall
	if slices.ContainsFunc(names, func(name identity.Name) bool { return o.roles.uncalled(name) && Door{o}.Progress(name) == Moving }) {
		r.silentAt = 0
		return latest
	}
	r.silentAt = cmp.Or(r.silentAt, now)
	return min(max(r.ends, r.silentAt+shortestRollCall), latest)
}
