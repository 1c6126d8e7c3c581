package mailmodel

import (
	"bytes"

	"harborline.example/voltmesh/internal/lab/explore"
)

func (r *run) space() explore.Space[state] {
	return explore.Space[state]{
		Start:       initial(),
		NewExpander: func() explore.Expander[state] { return (&model{run: r}).expand },
		Hash:        r.fingerprint,
		Full:        func(s *state) bool { return max(s.ends[src].nBatches, s.ends[dst].nBatches) == maxBatches },
	}
}

// fingerprint is the same for states that differ only in the order of friends.
func (r *run) fingerprint(s *state) uint64 {
	c := *s
	for i := range c.ends {
		fs := c.ends[i].friends[:r.ends[i].friends]
		for a := 1; a < len(fs); a++ {
			for b := a; b > 0 && bytes.Compare(explore.Bytes(&fs[b]), explore.Bytes(&fs[b-1])) < 0; b-- {
				fs[b], fs[b-1] = fs[b-1], fs[b]
			}
		}
	}
	return explore.Hash(&c)
}

func initial() (s state) {
	for i := range s.ends {
		s.ends[i].nTerms, s.ends[i].eras = 1, 1
	}
	return s
}

// expand is an [explore.Expander].
func (m *model) expand(s *state, visit func(explore.Step, *state, string)) string {
	var free bool
	var friends [2]uint8
	m.emit = func(t step, n *state) {
		if t.due && t.friend < 0 {
			free = true
		} else if t.due {
			friends[t.end] |= 1 << t.friend
		}
		visit(explore.Step{Who: actors[t.end][t.friend+1], Text: t.what, N: int(t.n), Due: t.due}, n, m.wrong)
	}
	m.steps(s)
	return m.judgeProgress(s, free, friends)
}

var actors = [2][1 + maxFriends]string{
	{"S", "S's friend F", "S's friend G", "S's friend H"},
	{"D", "D's friend F", "D's friend G", "D's friend H"},
}
