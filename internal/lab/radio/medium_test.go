package radio

import (
	"math"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/wire"
)

// serialRadios carry a byte in a millisecond.
func serialRadios(nodes int, change func(*scenario.Medium)) *Medium[int] {
	config := scenario.NewMedium("air", scenario.KISS, 8)
	config.Nodes = make([]int, nodes)
	change(&config)
	m := NewMedium[int](config, 1)
	m.Meter = &Meter{origin: wire.Never}
	return m
}

type ending struct {
	at       time.Duration
	sender   int
	collided bool
}

// drain steps until a time.
func drain(m *Medium[int], until time.Duration) (ends []ending) {
	for at, _ := m.Next(); at < until; at, _ = m.Next() {
		if f, ended := m.Step(); ended {
			ends = append(ends, ending{at, f.Sender, f.Collided})
		}
	}
	return ends
}

func TestRadiosSenseTheCarrierAfterASlot(t *testing.T) {
	frame := make([]byte, 100-scenario.SerialOverhead) // with the key-up it takes 130 ms, and a slot is 15
	for name, test := range map[string]struct {
		change func(*scenario.Medium)
		second time.Duration
		want   []ending
		busy   time.Duration
	}{
		"within a slot": {func(*scenario.Medium) {}, 14 * ms, []ending{{130 * ms, 0, true}, {144 * ms, 1, true}}, 144 * ms},
		"after a slot":  {func(*scenario.Medium) {}, 15 * ms, []ending{{130 * ms, 0, false}, {260 * ms, 1, false}}, 260 * ms},
		"with no slots": {func(m *scenario.Medium) { m.Slot = 0 }, 0, []ending{{130 * ms, 0, false}, {260 * ms, 1, false}}, 260 * ms},
	} {
		m := serialRadios(2, func(m *scenario.Medium) { m.Persist = 255; test.change(m) })
		m.Offer(0, 0, frame, 0)
		drain(m, test.second)
		m.Offer(test.second, 1, frame, 0)
		if got, air := drain(m, wire.Never), m.Meter.air[0]; !slices.Equal(got, test.want) || air.Busy != test.busy || air.All().Bytes != 200 {
			t.Errorf("%s: got %v and %+v, want %v", name, got, air, test.want)
		}
	}
}

func TestABurstSharesOneKeyUp(t *testing.T) {
	m := serialRadios(1, func(m *scenario.Medium) { m.Persist, m.Burst, m.Queue = 255, 2, 3 })
	for !m.Full(0) {
		m.Offer(0, 0, make([]byte, 100-scenario.SerialOverhead), 0)
	}
	if got, want := drain(m, wire.Never), []ending{{at: 130 * ms}, {at: 230 * ms}, {at: 360 * ms}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

// If n radios always have a frame, one gets through unless any other draws the same slot.
func TestBusyRadiosCollideAsOftenAsTheirPersistenceSays(t *testing.T) {
	for _, nodes := range []int{2, 8} {
		m := serialRadios(nodes, func(m *scenario.Medium) { m.Queue = 10_000 })
		for i := range nodes * m.Queue {
			m.Offer(0, i%nodes, make([]byte, 100), 0)
		}
		drain(m, 15*time.Minute)
		air := m.Meter.air[0]
		if got, want := float64(air.Collided)/float64(air.All().Frames), 1-math.Pow(0.75, float64(nodes-1)); math.Abs(got-want) > 0.03 {
			t.Errorf("%.2f of the frames of %d radios collided, not %.2f", got, nodes, want)
		}
	}
}

func TestAMeterDividesALinksFramesAtItsFault(t *testing.T) {
	s := &scenario.Scenario{
		Nodes: make([]scenario.Node, 2), Links: []scenario.Link{{B: 1, KbitPerS: 8}},
		Faults: []scenario.Fault{{At: 20 * time.Second, Action: scenario.Kill}}, Traffic: []scenario.Row{{At: 100 * time.Second}},
	}
	meters, c := NewMeters(s), New(Conditions{KbitPerS: 8}, 1)
	c.Meter = meters.Of(0)
	burst(&c, 0, 1, 100)
	meters.Begin(time.Hour)
	for count, at := range []time.Duration{19, 79, 80, 100} {
		burst(&c, time.Hour+at*time.Second, 1+count, 100)
	}
	for period, air := range meters.Periods()[0] {
		if frames := int64(1 + period); air.Control.Frames != frames || air.Busy != time.Duration(frames)*100*ms {
			t.Errorf("period %d has %+v", period, air)
		}
	}
	if total := meters.Total(); total.All().Frames != 11 {
		t.Errorf("the total is %+v", total)
	}
}
