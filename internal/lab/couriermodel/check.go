package couriermodel

import (
	"hash/maphash"
	"io"
	"strings"

	"harborline.example/voltmesh/internal/lab/explore"
)

// Check is [explore.Check] for the runs of this model.
func Check(w io.Writer, o explore.Options) (checked, surprises int) {
	var all []explore.Run
	for _, r := range runs {
		e := explore.Run{Name: r.name, System: r.space(), Fails: r.breaks != 0, Breaks: r.breaks.text()}
		if restored := r; r.without != 0 {
			restored.without = 0
			e.Restored = restored.space()
		}
		all = append(all, e)
	}
	return explore.Check(w, all, o)
}

func (r run) space() explore.Space[state] {
	seed := maphash.MakeSeed()
	return explore.Space[state]{
		NewExpander: func() explore.Expander[state] { return r.expand },
		Hash:        func(s *state) uint64 { return maphash.Comparable(seed, *s) },
	}
}

// expand is an [explore.Expander]. A state is stuck if a promise breaks as all goes on from it with no fault.
func (r *run) expand(s *state, visit func(explore.Step, *state, string)) (stuck string) {
	r.steps(s, func(t step, next *state) {
		step := explore.Step{Text: t.text, N: -1}
		if strings.Contains(t.text, "%d") {
			step.N = int(t.n)
		}
		visit(step, next, next.broken.text())
	})
	return r.judgeProgress(s).text()
}

// text is "" if no promise is broken.
func (p promise) text() string {
	if p == 0 {
		return ""
	}
	return p.String()
}
