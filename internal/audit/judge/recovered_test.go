package judge

import "testing"

func TestOnlyAMarkExcusesTheOrderAfterLostDisks(t *testing.T) {
	for _, marked := range []bool{false, true} {
		s := newScript()
		s.restart("c", 2, "wipe")
		s.restart("d", 2, "wipe")
		first := s.send(1, 9)
		s.send(4, 9).deliver(5)
		first.deliver(6).Reads[1].Recovered = marked
		if found := Judge(s.Network).Findings; (len(found) == 0) != marked {
			t.Errorf("marked is %v, and the judge finds %v", marked, found)
		}
	}
}
