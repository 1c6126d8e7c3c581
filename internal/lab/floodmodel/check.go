package floodmodel

import (
	"io"
	"strings"

	"harborline.example/voltmesh/internal/lab/explore"
)

// Check is [explore.Check] for the runs of this package.
func Check(w io.Writer, o explore.Options) (checked, surprises int) {
	var all []explore.Run
	for _, r := range runs {
		e := explored(r.name, r.without, r.failure, r.system)
		if e.Walks = r.walks; r.opening != nil {
			e.Size = "after: " + strings.Join(r.opening, "; ")
		}
		all = append(all, e)
	}
	for _, r := range grantRuns {
		all = append(all, explored(r.name, r.without, r.failure, r.system))
	}
	for _, r := range roleRuns {
		all = append(all, explored(r.name, r.without, r.failure, r.system))
	}
	return explore.Check(w, all, o)
}

func explored(name string, without rule, breaks string, system func(without rule) explore.System) explore.Run {
	e := explore.Run{Name: name, System: system(without), Fails: breaks != "", Breaks: breaks}
	if without != 0 {
		e.Restored = system(0)
	}
	return e
}
