package radio

import (
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// A Meter counts what one of a scenario's channels carries in each of its periods. It is safe for concurrent use, and a nil
// one counts nothing.
type Meter struct {
	marks [4]time.Duration // see scenario.Channel

	mu     sync.Mutex
	origin time.Duration // time 0 of the scenario
	air    [5]report.Air // before time 0, in the three periods, and after them
}

// Note changes the count of the period that a time is in.
func (m *Meter) Note(now time.Duration, change func(*report.Air)) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	period := 0
	for period < len(m.marks) && now-m.origin >= m.marks[period] {
		period++
	}
	change(&m.air[period])
}

// sent counts a frame, which keeps the channel busy for that much longer.
func (m *Meter) sent(now time.Duration, packet []byte, size int, busy time.Duration) {
	m.Note(now, func(a *report.Air) {
		cost := &a.Mail
		if a.Busy += busy; link.IsControl(packet) {
			cost, a.ControlBusy = &a.Control, a.ControlBusy+busy
		}
		cost.Frames, cost.Bytes = cost.Frames+1, cost.Bytes+int64(size)
	})
}

// Dropped counts a frame that found no room.
func (m *Meter) Dropped(now time.Duration) { m.Note(now, func(a *report.Air) { a.Dropped++ }) }

// Meters are those of all of a scenario's channels. A nil one has none.
type Meters struct {
	all    []*Meter
	byLink map[int]*Meter
}

// NewMeters counts everything as before time 0, until Begin.
func NewMeters(s *scenario.Scenario) *Meters {
	ms := &Meters{byLink: map[int]*Meter{}}
	for _, c := range s.Channels() {
		m := &Meter{marks: c.Marks, origin: wire.Never}
		ms.all = append(ms.all, m)
		for _, l := range c.Links {
			ms.byLink[l] = m
		}
	}
	return ms
}

// Of is the meter of a thin link, or of the medium that a link is on, or nil.
func (ms *Meters) Of(link int) *Meter {
	if ms == nil {
		return nil
	}
	return ms.byLink[link]
}

// Begin says when time 0 is.
func (ms *Meters) Begin(origin time.Duration) {
	for _, m := range ms.all {
		m.mu.Lock()
		m.origin = origin
		m.mu.Unlock()
	}
}

// Periods returns the three periods of each channel.
func (ms *Meters) Periods() (all [][3]report.Air) {
	for _, m := range ms.all {
		air := m.read()
		all = append(all, [3]report.Air(air[1:]))
	}
	return all
}

// Total is all that the channels have ever carried.
func (ms *Meters) Total() (total report.Air) {
	for _, m := range ms.all {
		for _, air := range m.read() {
			total = total.Plus(air)
		}
	}
	return total
}

func (m *Meter) read() (copied [5]report.Air) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i, air := range m.air {
		copied[i] = copied[i].Plus(air)
	}
	return copied
}
