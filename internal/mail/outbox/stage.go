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

// repeatsStaged takes an offer that has the key of a staged one.
func (o *Outbox) repeatsStaged(tag letter.Tag, done func(mail.Accepted, error)) bool {
	i := slices.IndexFunc(o.staged, func(s *stagedOffer) bool { return tag.Keyed() && s.tag.Key() == tag.Key() })
	if i < 0 {
		return false
	}
	if s, first := o.staged[i], o.staged[i].done; s.tag == tag {
		s.done = func(a mail.Accepted, err error) { first(a, err); done(a, err) }
	} else {
		done(mail.Accepted{}, mail.ErrKeyReused)
	}
	return true
}

// stage takes an admitted offer that must wait.
func (o *Outbox) stage(now time.Duration, h *heldOffer, tag letter.Tag) bool {
	to := h.offer.To
	if to == o.name || len(o.staged) >= mostStaged {
		o.writeStagedTo(now, to)
		return false
	}
	var stage *copies.Stage
	if o.log.Copier.Forecast(now, len(h.offer.Body)).Staged {
		stage = o.log.Copier.StageLetter(to, h.offer.Body, letter.PieceSize)
	} else if !o.stages(to) {
		return false
	}
	o.staged = append(o.staged, &stagedOffer{*h, tag, stage})
	q := o.queue(o.destination(to))
	o.Office.Locate(now, to)
	q.path.Add(now, h.offer.Size())
	o.way(now, to, q)
	flow.Weigh(&o.loaded, now, &q.path)
	return true
}

func (o *Outbox) stages(to identity.Name) bool {
	return slices.ContainsFunc(o.staged, func(s *stagedOffer) bool { return s.offer.To == to })
}

// advanceStaged writes the offers that need wait no longer, and returns the next of their deadlines.
func (o *Outbox) advanceStaged(now time.Duration) (next time.Duration) {
	o.writeStaged(now, func(s *stagedOffer) bool {
		return s.stage == nil || o.log.Copier.Staged(s.stage) || o.log.Failing()
	})
	next = wire.Never
	for _, s := range slices.Clone(o.staged) {
		if due := s.offeredAt + s.offer.Deadline; due <= now {
			o.writeStagedTo(now, s.offer.To)
		} else {
			next = min(next, due)
		}
	}
	return next
}

func (o *Outbox) writeStagedTo(now time.Duration, to identity.Name) {
	o.writeStaged(now, func(s *stagedOffer) bool { return s.offer.To == to })
}

// writeStaged writes such offers, if none for the same name is before them.
func (o *Outbox) writeStaged(now time.Duration, such func(*stagedOffer) bool) {
	for i := 0; i < len(o.staged); i++ {
		s := o.staged[i]
		if !such(s) || slices.ContainsFunc(o.staged[:i], func(before *stagedOffer) bool { return before.offer.To == s.offer.To }) {
			continue
		}
		o.staged, i = slices.Delete(o.staged, i, i+1), -1 // an answer may bring further calls
		q := o.queueOf(s.offer.To)
		q.path.Remove(s.offer.Size(), false)
		o.queues.Hasten(q, now)
		m, err := o.repeated(now, s.tag, &s.offer)
		if m == nil && err == nil && !o.log.Room(needOf(s.offer.Urgent), s.offer.Size()) {
			err = mail.ErrDiskFull
		}
		if m == nil && err == nil {
			m, err = o.writeAlong(now, &s.heldOffer, s.tag, s.stage)
		} else {
			o.log.Copier.Unstage(s.stage)
		}
		o.answerOffer(now, &s.heldOffer, m, err)
	}
}

// stagedBytes are those that the log has yet to get.
func (o *Outbox) stagedBytes() (bytes int) {
	for _, s := range o.staged {
		bytes += s.offer.Size()
	}
	return bytes
}

// admitToStage refuses a body that would wait too long for the others to reach the node's friends.
func (o *Outbox) admitToStage(now time.Duration, offer *mail.Offer) error {
	f := o.log.Copier.Forecast(now, len(offer.Body))
	if !f.Sure || f.Wait < flow.Patience || offer.To == o.name {
		return nil
	}
	return &mail.Busy{Cause: errBacklog.Cause, RetryAfter: min(time.Minute, (f.Wait - flow.Patience + time.Second).Truncate(time.Second))}
}

// refuseStaged is for an Outbox that is closing.
func (o *Outbox) refuseStaged() {
	staged := o.staged
	o.staged = nil
	for _, s := range staged {
		o.log.Copier.Unstage(s.stage)
		s.done(mail.Accepted{}, errBacklog)
	}
}
