package outbox

import (
	"bytes"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

// The names of a long list are written a step at a time, and count for nothing until the alert is accepted with the last
// step. Whatever must come after the alert has the rest written at once.

// A draft is a call to start an alert, whose names are being written.
type draft struct {
	request  *mail.Alert
	calledAt time.Duration // on the log's clock
	done     []func(mail.AlertState, error)
	names    map[identity.Name]bool
	parts    [][]byte
	written  []mark.Mark // the first of those
	cost     int         // of the written
	steps    stepper
}

var (
	errDrafting   = &mail.Closed{Cause: "it is still storing this alert's names"}
	errDraftEnded = &mail.Closed{Cause: "it had not yet stored this alert's names"}
)

// draftOf returns the index of an alert's draft, or -1.
func (s *alerts) draftOf(id string) int {
	return slices.IndexFunc(s.drafts, func(d *draft) bool { return d.request.ID == id })
}

// draftAlert takes a call that has been admitted.
func (o *Outbox) draftAlert(d *draft) {
	d.names = map[identity.Name]bool{}
	for _, name := range d.request.Names {
		d.names[name] = true
	}
	for recipients := range slices.Chunk(o.newAlert(d.calledAt, d.request).recipients, namesInPart) {
		d.parts = append(d.parts, (&namePart{recipients}).encode())
	}
	o.alerts.drafts = append(o.alerts.drafts, d)
}

// advanceDrafts writes the next step of the oldest.
func (o *Outbox) advanceDrafts(now time.Duration) {
	s := &o.alerts
	if o.log.Failing() {
		o.refuseDrafts(mail.ErrDiskFull)
	}
	o.finishDraftsWhere(now, func(d *draft) bool { // it must take over the letters of another before they lapse
		return slices.ContainsFunc(s.list, func(a *alert) bool { return a.Key == d.request.Key && a.ended.None() && a.due <= o.log.Clock(now) })
	})
	for len(s.drafts) > 0 {
		d := s.drafts[0]
		step := o.nextStep(now, &d.steps)
		if step == 0 {
			return
		}
		for end := d.cost + step; d.cost < end && len(d.written) < len(d.parts); {
			part := d.parts[len(d.written)]
			d.steps.last = o.log.Append(now, part).Mark
			d.written, d.cost, s.live = append(d.written, d.steps.last), d.cost+cost(part), s.live+cost(part)
		}
		if len(d.written) == len(d.parts) {
			o.finishDrafts(now, 1)
		}
	}
}

// finishDrafts accepts or refuses the first n.
func (o *Outbox) finishDrafts(now time.Duration, n int) {
	s := &o.alerts
	for _, d := range s.drafts[:n] {
		s.live -= d.cost
		o.acceptAlert(now, d)
	}
	s.drafts = slices.Delete(s.drafts, 0, n)
}

// finishDraftsWhere finishes such drafts, and those before them.
func (o *Outbox) finishDraftsWhere(now time.Duration, such func(*draft) bool) {
	for i, d := range slices.Backward(o.alerts.drafts) {
		if such(d) {
			o.finishDrafts(now, i+1)
			return
		}
	}
}

// finishDraftsTo keeps the order of mail to those names.
func (o *Outbox) finishDraftsTo(now time.Duration, names ...identity.Name) {
	o.finishDraftsWhere(now, func(d *draft) bool {
		return slices.ContainsFunc(names, func(name identity.Name) bool { return d.names[name] })
	})
}

func (o *Outbox) refuseDrafts(err error) {
	s := &o.alerts
	for _, d := range s.drafts {
		s.live -= d.cost
		d.answer(mail.AlertState{}, err)
	}
	s.drafts = nil
}

func (d *draft) answer(state mail.AlertState, err error) {
	for _, done := range d.done {
		done(state, err)
	}
}

// has reports whether a part is written, and has all the outcomes that it should have now.
func (d *draft) has(i int, part []byte) bool {
	return i < len(d.written) && bytes.Equal(d.parts[i], part)
}

func (s *alerts) drafted(part mark.Mark) bool {
	return slices.ContainsFunc(s.drafts, func(d *draft) bool { return slices.Contains(d.written, part) })
}
