package alerts

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// The names of a long list are written a step at a time, and count for nothing until the alert is accepted with the last
// step. Mail and cancels that must come after the alert wait for that. Whatever cannot wait has the rest written at once.

// A draft is a call to start an alert, whose names are being written.
type draft struct {
	request  *mail.Alert
	calledAt time.Duration // on the log's clock
	done     []func(mail.AlertState, error)
	cancels  []func(mail.AlertState, error) // that follow as it is accepted
	list     *alert                         // for its names
	parts    [][]byte
	written  []mark.Mark // the first of those
	cost     int         // of the written
	steps    maillog.Stepper
}

var (
	errDrafting   = &mail.Closed{Cause: "it is still storing this alert's names"}
	errDraftEnded = &mail.Closed{Cause: "it had not yet stored this alert's names"}
)

// draftOf returns the index of an alert's draft, or -1.
func (s *Sender) draftOf(id string) int {
	return slices.IndexFunc(s.drafts, func(d *draft) bool { return d.request.ID == id })
}

// draftAlert takes a call that has been admitted.
func (s *Sender) draftAlert(d *draft) {
	d.list = s.newAlert(d.calledAt, d.request)
	for _, p := range d.list.parts {
		d.parts = append(d.parts, s.encodePart(p))
	}
	s.drafts = append(s.drafts, d)
}

// advanceDrafts writes the next step of the oldest.
func (s *Sender) advanceDrafts(now time.Duration) {
	if s.log.Failing() {
		s.refuseDrafts(mail.ErrDiskFull)
	}
	s.finishDraftsWhere(now, func(d *draft) bool { // it must take over the letters of another before they lapse
		return slices.ContainsFunc(s.list, func(a *alert) bool { return a.Key == d.request.Key && a.ended.None() && a.due <= s.log.Clock(now) })
	})
	for len(s.drafts) > 0 {
		d := s.drafts[0]
		step := d.steps.NextSoon(now, s.log, alertStep, outbox.MaxBacklog/2)
		if step == 0 {
			return
		}
		for end := d.cost + step; d.cost < end && len(d.written) < len(d.parts); {
			part := d.parts[len(d.written)]
			d.steps.Last = s.log.Append(now, part).Mark
			d.written, d.cost, s.live = append(d.written, d.steps.Last), d.cost+cost(part), s.live+cost(part)
		}
		if len(d.written) == len(d.parts) {
			s.finishDrafts(now, 1)
		}
	}
}

// finishDrafts accepts or refuses the first n.
func (s *Sender) finishDrafts(now time.Duration, n int) {
	finished := slices.Clone(s.drafts[:n])
	for _, d := range finished {
		s.drafts, s.live = slices.Delete(s.drafts, 0, 1), s.live-d.cost
		s.acceptAlert(now, d)
	}
	for _, d := range finished {
		for _, done := range d.cancels {
			s.Cancel(now, d.request.ID, done)
		}
	}
}

// finishDraftsWhere finishes such drafts, and those before them.
func (s *Sender) finishDraftsWhere(now time.Duration, such func(*draft) bool) {
	for i, d := range slices.Backward(s.drafts) {
		if such(d) {
			s.finishDrafts(now, i+1)
			return
		}
	}
}

// finishDraftsTo keeps the order of mail to those names.
func (s *Sender) finishDraftsTo(now time.Duration, names ...identity.Name) {
	s.finishDraftsWhere(now, func(d *draft) bool {
		return slices.ContainsFunc(names, func(name identity.Name) bool { return !d.list.lacks(name) })
	})
}

func (s *Sender) refuseDrafts(err error) {
	for _, d := range s.drafts {
		s.live -= d.cost
		d.done = append(d.done, d.cancels...)
		d.answer(mail.AlertState{}, err)
	}
	s.drafts = nil
}

// footprint counts the names of its request and their records too.
func (d *draft) footprint() int64 { return 2 * footprint(d.list.cost, d.list.size) }

func (d *draft) answer(state mail.AlertState, err error) {
	for _, done := range d.done {
		done(state, err)
	}
}

// has reports whether a part is written, and has all the outcomes that it should have now.
func (d *draft) has(i int, part []byte) bool {
	return i < len(d.written) && bytes.Equal(d.parts[i], part)
}

func (s *Sender) drafted(part mark.Mark) bool {
	return slices.ContainsFunc(s.drafts, func(d *draft) bool { return slices.Contains(d.written, part) })
}
