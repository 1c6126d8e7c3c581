package judge

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// returning has a lose its disk at 10 s, while its friend e is off until 100 s. It may give e up at 20 s.
func returning(givesUp bool) script {
	s := newScript()
	s.Links = append(s.Links, record.Link{A: "a", B: "e", KbitS: 80})
	s.cut("a", "e", 9, 100)
	if givesUp {
		s.restart("a", 10, "wipe")
		s.fault(20, "give-up", "a", "e")
		s.list("a", 21)
	}
	return s
}

func TestANodeMayCatchUpOnceForAFriendThatItGaveUp(t *testing.T) {
	for name, c := range map[string]struct {
		allowed bool
		write   func(s script)
	}{
		"a pause":            {true, func(s script) { s.busy("a", 101) }},
		"a refusal":          {true, func(s script) { s.offer(101, 9, 503) }},
		"an offer cut short": {true, func(s script) { s.offer(101, 9, 500) }},
		"an outcome":         {true, func(s script) { s.send(8, 9).state(101, "expired") }},
		"before the return":  {false, func(s script) { s.busy("a", 99) }},
		"over 30 s later":    {false, func(s script) { s.offer(130.1, 9, 503) }},
		"a second pause":     {false, func(s script) { s.busy("a", 101); s.list("a", 102); s.busy("a", 103) }},
		"at another node":    {false, func(s script) { s.busy("b", 101) }},
		"a 429":              {false, func(s script) { s.offer(101, 9, 429) }},
		"an earlier outcome": {false, func(s script) { s.send(8, 9).state(90, "expired") }},
		"a later outcome":    {false, func(s script) { s.busy("a", 101); s.list("a", 102); s.send(8, 9).state(105, "expired") }},
	} {
		for _, givesUp := range []bool{true, false} {
			s := returning(givesUp)
			c.write(s)
			if found := Judge(s.Network).Findings; (len(found) == 0) != (c.allowed && givesUp) {
				t.Errorf("%s, with a give-up %v: the judge finds %v", name, givesUp, found)
			}
		}
	}
}
