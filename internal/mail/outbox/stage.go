package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/flow"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog/copies"
	"harborline.example/voltmesh/internal/wire"
)

// An offer whose copy would hold up the log is admitted at once, but written only when its body has been staged: see
// [copies.Stage]. Later offers to its name wait behind it. None of them has had an answer, so a restart may forget them.

// Past this many, they are written without waiting. The limits on letters do not count them.
const mostStaged = 64

type stagedOffer struct {
	heldOffer
	tag   letter.Tag
	stage *copies.Stage // nil if it only waits its turn
}

// staging has those offers, in their order.
type staging struct {
	component
	offers []*stagedOffer
}

// repeats takes an offer that has the key of a staged one.
func (st *staging) repeats(tag letter.Tag, done func(mail.Accepted, error)) bool {
	i := slices.IndexFunc(st.offers, func(s *stagedOffer) bool { return tag.Keyed() && s.tag.Key() == tag.Key() })
	if i < 0 {
		return false
	}
	if s, first := st.offers[i], st.offers[i].done; s.tag == tag {
		s.done = func(a mail.Accepted, err error) { first(a, err); done(a, err) }
	} else {
		done(mail.Accepted{}, mail.ErrKeyReused)
	}
	return true
}

// stage takes an admitted offer that must wait.
func (st *staging) stage(now time.Duration, h *heldOffer, tag letter.Tag) bool {
	o := st.o
	to := h.offer.To
	if to == o.name || len(st.offers) >= mostStaged {
		st.writeTo(now, to)
		return false
	}
	var stage *copies.Stage
	if st.log.Copier.Forecast(now, len(h.offer.Body)).Staged {
		stage = st.log.Copier.StageLetter(to, h.offer.Body, letter.PieceSize)
	} else if !st.has(to) {
		return false
	}
	st.offers = append(st.offers, &stagedOffer{*h, tag, stage})
	q := o.queue(o.destination(to))
	o.Office.Locate(now, to)
	q.path.Add(now, h.offer.Size())
	o.way(now, to, q)
	flow.Weigh(&o.loaded, now, &q.path)
	return true
}

func (st *staging) has(to identity.Name) bool {
	return slices.ContainsFunc(st.offers, func(s *stagedOffer) bool { return s.offer.To == to })
}

// advance writes the offers that need wait no longer, and returns the next of their deadlines.
func (st *staging) advance(now time.Duration) (next time.Duration) {
	st.write(now, func(s *stagedOffer) bool {
		return s.stage == nil || st.log.Copier.Staged(s.stage) || st.log.Failing()
	})
	next = wire.Never
	for _, s := range slices.Clone(st.offers) {
		if due := s.offeredAt + s.offer.Deadline; due <= now {
			st.writeTo(now, s.offer.To)
		} else {
			next = min(next, due)
		}
	}
	return next
}

func (st *staging) writeTo(now time.Duration, to identity.Name) {
	st.write(now, func(s *stagedOffer) bool { return s.offer.To == to })
}

// write writes such offers, if none for the same name is before them.
func (st *staging) write(now time.Duration, such func(*stagedOffer) bool) {
	for i := 0; i < len(st.offers); i++ {
		s := st.offers[i]
		if !such(s) || slices.ContainsFunc(st.offers[:i], func(before *stagedOffer) bool { return before.offer.To == s.offer.To }) {
			continue
		}
		st.offers, i = slices.Delete(st.offers, i, i+1), -1 // an answer may bring further calls
		q := st.o.queueOf(s.offer.To)
		q.path.Remove(s.offer.Size(), false)
		st.o.queues.Hasten(q, now)
		m, err := st.o.intake.repeated(now, s.tag, &s.offer)
		if m == nil && err == nil && !st.log.Room(needOf(s.offer.Urgent), s.offer.Size()) {
			err = st.o.limits.noRoom()
		}
		if m == nil && err == nil {
			m, err = st.o.intake.writeAlong(now, &s.heldOffer, s.tag, s.stage)
		} else {
			st.log.Copier.Unstage(s.stage)
		}
		st.o.intake.answer(now, &s.heldOffer, m, err)
	}
}

// bytes are those that the log has yet to get.
func (st *staging) bytes() (bytes int) {
	for _, s := range st.offers {
		bytes += s.offer.Size()
	}
	return bytes
}

// refuseAll is for an Outbox that is closing.
func (st *staging) refuseAll() {
	staged := st.offers
	st.offers = nil
	for _, s := range staged {
		st.log.Copier.Unstage(s.stage)
		s.done(mail.Accepted{}, errBacklog)
	}
}
