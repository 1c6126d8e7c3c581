package courier

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/sorts"
)

// A courier that will not or may not have a whole pouch is offered a part: a pouch of its own, with only the first letters.
// Those are as many as it has room for, or the rest of what a cancel has taken back from it.

// maxParts is the cost of all that are on offer.
const maxParts = 2 * maxPouch

// fitting returns the number up to which a plan's letters fit in so many bytes, if each takes that much more than its content.
func fitting(enclosed []letter.Enclosed, room, each int) (upTo mark.Mark) {
	for _, e := range sorts.Sorted(slices.Values(enclosed), func(a, b letter.Enclosed) int { return a.Number.Compare(b.Number.Mark) }) {
		if room -= e.Size + each; room < 0 {
			break
		}
		upTo = e.Number.Mark
	}
	return upTo
}

// shorten leaves a plan only the letters up to a number.
func shorten(plan letter.Pouch, letters []*outbox.Letter, upTo mark.Mark) (letter.Pouch, []*outbox.Letter) {
	plan.Letters = slices.DeleteFunc(slices.Clone(plan.Letters), func(e letter.Enclosed) bool { return upTo.Less(e.Number.Mark) })
	return plan, slices.DeleteFunc(slices.Clone(letters), func(m *outbox.Letter) bool { return upTo.Less(m.Number()) })
}

// plan keeps the node's pouches to about what any courier takes, but takes from none what it has had.
func (s *sender) plan(now time.Duration, e *errand) (letter.Pouch, []*outbox.Letter) {
	plan, letters := s.hatch.Plan(now, e.to)
	room, upTo := maxShare-s.packed-parcelOverhead, mark.Mark{}
	if e.pouch != nil {
		room, upTo = room+e.pouch.cost(), e.pouch.upTo
	}
	for _, h := range slices.Concat(e.holders, e.former) {
		upTo = mark.Max(upTo, h.upTo)
	}
	if room < -maxShare {
		return plan, nil
	}
	return shorten(plan, letters, mark.Max(upTo, fitting(plan.Letters, room-room/64, 0)))
}

// noteFormer is for a holder whose pouch is taken back. After a restart only the most that it may have had is known.
func (e *errand) noteFormer(h holder) {
	same := func(had holder) bool { return had.name == h.name }
	if !h.upTo.None() || !h.most.None() && !slices.ContainsFunc(e.former, same) {
		h.upTo = cmp.Or(h.upTo, h.most)
		e.former = append(slices.DeleteFunc(e.former, same), h)
	}
}

// hasHad reports whether a pouch has no letter that is new to such a courier.
func (s *sender) hasHad(e *errand, p *pouch, courier identity.Name) bool {
	return slices.ContainsFunc(e.former, func(h holder) bool { return h.name == courier && s.hasKeys(h) && !h.upTo.Less(p.upTo) })
}

func (s *sender) offerParts(now time.Duration, e *errand) {
	p := e.pouch
	wanted := slices.DeleteFunc(slices.Clone(e.former), func(h holder) bool { return !s.hasKeys(h) })
	for _, o := range p.offers {
		if o.result == notNow {
			room := o.word.room - post.WrapOverhead - letter.PouchOverhead - len(p.planned.Others)*mark.MaxSize
			wanted = append(wanted, holder{name: o.courier, upTo: fitting(p.planned.Letters, room, letter.PouchOverhead)})
		}
	}
	s.dropParts(now, p, s.giver.drop, func(part *pouch) bool { // its memory goes to others, and it is then sealed anew
		return !part.offers[0].hopeful() && s.log.Clock(now) >= part.sealedAt+longestPause
	})
	for _, h := range wanted {
		plan, letters := shorten(p.planned, p.letters, h.upTo)
		var held mark.Mark
		if i, holds := e.find(h.name); holds {
			held = e.holders[i].upTo
		}
		lacked := func(m *outbox.Letter) bool { return m.Pending() && held.Less(m.Number()) }
		same := func(part *pouch) bool { return part.offers[0].courier == h.name && part.upTo == highest(letters) }
		if len(letters) == len(p.letters) || !slices.ContainsFunc(letters, lacked) || slices.ContainsFunc(p.parts, same) || s.parted >= maxParts || s.giver.waitsFor(h.name) {
			continue
		}
		if part := s.pack(now, e, plan, letters); part != nil && s.offer(now, e, part, h.name) {
			p.parts, s.parted = append(p.parts, part), s.parted+part.cost()
		}
	}
}

func (s *sender) dropParts(now time.Duration, p *pouch, end func(time.Duration, *job), needless func(*pouch) bool) {
	p.parts = slices.DeleteFunc(p.parts, func(part *pouch) bool {
		gone := needless(part)
		if gone {
			end(now, &part.offers[0].job)
			s.parted -= part.cost()
		}
		return gone
	})
}
