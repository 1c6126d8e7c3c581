package link

import "time"

// An end that knows its wire's rate counts its own queue as time that an acknowledgement was held. One that does not
// says when it sent the frame instead. Whatever that frame took beyond the quickest of late was spent on the way back,
// and must not slow what goes the other way. The two clocks need not agree.
const (
	clockUnit = time.Millisecond
	// clockPeriod is short enough that two clocks drift apart by only a few units in it.
	clockPeriod = 30 * time.Second
	clockFields = 4 + 1
)

// A wayBack has the least difference between the friend's clock and this one, in this period and the last.
type wayBack struct {
	least, leastBefore uint16
	periodAt           time.Duration // 0 before the first
	toldAt             time.Duration // when this end last told its clock
}

// tellClock dates a frame that may meet a queue, and now and then one that cannot.
func (l *Link) tellClock(leaves time.Duration, f *frame) {
	s := l.session
	if l.pacer.kbitPerS > 0 || f.parts > 0 || len(f.parcel) > MaxParcel-clockFields && (f.ack.missing != 0 || f.ack.held >= 128*heldUnit) {
		return
	}
	if s.inFlight < shortParcel {
		if s.wayBack.toldAt != 0 && leaves-s.wayBack.toldAt < clockPeriod/2 {
			return
		}
		s.wayBack.toldAt = leaves
	}
	f.dated, f.clock = true, uint16(leaves/clockUnit)
}

// excess is how much longer than the quickest a frame took.
func (w *wayBack) excess(arrived time.Duration, f *frame) time.Duration {
	if !f.dated {
		return 0
	}
	took := uint16(arrived/clockUnit) - f.clock
	switch {
	case w.periodAt == 0 || arrived-w.periodAt > 3*clockPeriod:
		w.least, w.leastBefore, w.periodAt = took, took, arrived
	case arrived-w.periodAt > clockPeriod:
		w.least, w.leastBefore, w.periodAt = took, w.least, arrived
	case int16(took-w.least) < 0:
		w.least = took
	}
	return time.Duration(max(int16(took-w.least), int16(took-w.leastBefore))) * clockUnit
}
