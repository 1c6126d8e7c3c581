package judge

import "testing"

func TestOnlyAMarkAndACopyThatComesBackExcuseTheOrderAfterLostDisks(t *testing.T) {
	for _, c := range []struct{ marked, putBack bool }{{true, true}, {false, true}, {true, false}} {
		s := newScript()
		s.fault(1.5, "snapshot", "d", "")
		s.restart("c", 2, "wipe")
		if s.restart("d", 2, "wipe"); c.putBack {
			s.restart("d", 5.5, "rollback")
		}
		first := s.send(1, 9)
		s.send(4, 9).deliver(5)
		first.deliver(7).Reads[1].Recovered = c.marked
		if found := Judge(s.Network).Findings; (len(found) == 0) != (c.marked && c.putBack) {
			t.Errorf("with %+v the judge finds %v", c, found)
		}
	}
}

func TestAWarningExcusesADoubleOnlyPastAFullCursor(t *testing.T) {
	for passed, excused := range map[int]bool{cursorNames - 1: false, cursorNames: true} {
		s := newScript()
		s.fault(1.5, "snapshot", "d", "")
		s.restart("c", 2, "wipe")
		s.restart("d", 2, "wipe")
		s.restart("d", 5.5, "rollback")
		first := s.send(1, 9).deliver(4)
		for range passed {
			s.send(1, 9).deliver(5)
		}
		again := &first.read(7).Reads[len(s.Reads)-1]
		again.Recovered, again.Warned = true, true
		if found := Judge(s.Network).Findings; (len(found) == 0) != excused {
			t.Errorf("past %d letters the judge finds %v", passed, found)
		}
	}
}
