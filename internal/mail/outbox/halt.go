package outbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// The end of a long alert halts the letters that have not left. Its one record stands for their lapses, also after a
// restart, until those are written a step at a time. A lapse is written sooner if its name is found, and before any
// record that would make the alert's end no longer imply it.

// halts are the letters whose lapses may have yet to be written.
type halts struct {
	letters []*message
	steps   Stepper
}

func (m *message) owesLapse() bool { return !m.haltedBy.None() && m.lapse == nil && m.final == nil }

// Halt ends a letter by one of the Author's records.
func (d Door) Halt(m *Letter, end mark.Mark) {
	if m.haltedBy = end; m.lapse != nil {
		return
	}
	d.o.deadlines.Set(m, wire.Never)
	q, h := m.to.queue, &d.o.halts
	q.halted, h.letters = append(q.halted, m), append(h.letters, m)
}

// AdvanceHalts writes the next step of lapses.
func (d Door) AdvanceHalts(now time.Duration) {
	o := d.o
	for h := &o.halts; len(h.letters) > 0; {
		step := d.NextStep(now, &h.steps)
		if step == 0 {
			return
		}
		for ; step > 0 && len(h.letters) > 0; h.letters = h.letters[1:] {
			if m := h.letters[0]; m.owesLapse() {
				o.lapse(now, m)
				h.steps.Last, step = m.lapse.Key, step-m.lapse.cost
			}
		}
	}
	o.halts = halts{}
}

// lapseHalted is for a queue that is about to send.
func (o *Outbox) lapseHalted(now time.Duration, q *queue) {
	for _, m := range q.halted {
		if m.owesLapse() {
			o.lapse(now, m)
		}
	}
	q.halted = nil
}

// Bound reports whether a pending letter has left or is about to, so that it cannot be halted.
func (m *Letter) Bound() bool { return m.bound }

// LapseHalted is for an alert that is about to be written or forgotten.
func (d Door) LapseHalted(now time.Duration, body BodyID) {
	o, h := d.o, &d.o.halts
	h.letters = slices.DeleteFunc(h.letters, func(m *message) bool {
		if m.owesLapse() && m.shared == body {
			o.lapse(now, m)
		}
		return !m.owesLapse()
	})
}

func (h *halts) count() (n int) {
	for _, m := range h.letters {
		if m.owesLapse() {
			n++
		}
	}
	return n
}
