package judge

import (
	"slices"
	"testing"
)

// carried has a write to c while that is off, and say at 20 s that a courier has it. Then c is on from 40 s to 80 s, and a from 90 s.
func (s script) carried(asks bool, courier string) letter {
	s.fault(0, "kill", "c", "")
	s.fault(30, "kill", "a", "")
	s.fault(40, "start", "c", "")
	s.fault(80, "kill", "c", "")
	s.fault(90, "start", "a", "")
	l := s.send(1, 999)
	l.outbox(20, "pending")
	s.Letters[0].Couriers, s.Outboxes[0].Couriers = asks, map[string][]string{l.id(): {courier}}
	return l
}

// afterLostHistory has a write at 120 s, long after c has given a friend up. It may be cut off as it does.
func (s script) afterLostHistory(asks, apart bool) {
	s.wiped(199).fault(50, "give-up", "c", "d")
	if s.list("c", 51); apart {
		s.cut("b", "c", 110, 150)
	}
	s.send(120, 999).state(149, "unknown")
	s.Letters[len(s.Letters)-1].Couriers = asks
}

func TestWhatCouriersOweAndExcuse(t *testing.T) {
	for name, c := range map[string]struct {
		want  []Check
		write func(s script)
	}{
		"in time":                    {nil, func(s script) { s.carried(true, "b").read(70).state(120, "delivered") }},
		"a late letter":              {[]Check{couriersDeliver}, func(s script) { s.carried(true, "b").read(71).state(100, "delivered") }},
		"no letter":                  {[]Check{couriersDeliver}, func(s script) { s.carried(true, "b") }},
		"a late receipt":             {[]Check{couriersDeliver}, func(s script) { s.carried(true, "b").read(50).state(121, "delivered") }},
		"it did not ask":             {[]Check{couriersAreChosen}, func(s script) { s.carried(false, "b") }},
		"a stranger has it":          {[]Check{couriersAreChosen}, func(s script) { s.carried(true, "d") }},
		"unknown for an earlier era": {nil, func(s script) { s.afterLostHistory(true, true) }},
		"the same with no courier":   {[]Check{noEarlyFailure, unknownIsTrue, arrives}, func(s script) { s.afterLostHistory(false, true) }},
		"the same after a delivery": {[]Check{noEarlyFailure, unknownIsTrue, arrives}, func(s script) {
			s.send(60, 999).read(61).state(62, "delivered")
			s.afterLostHistory(true, true)
		}},
		"the same while together": {[]Check{noEarlyFailure, unknownIsTrue, arrives}, func(s script) { s.afterLostHistory(true, false) }},
	} {
		s := newScript()
		c.write(s)
		if found := Judge(s.Network).Findings; !slices.EqualFunc(found, c.want, func(f Finding, c Check) bool { return f.Check == c }) {
			t.Errorf("%s: the judge finds %v", name, found)
		}
	}
}
