package mailmodel

import (
	"fmt"
	"io"

	"harborline.example/voltmesh/internal/lab/explore"
)

// Options say which runs to check, and how hard.
type Options = explore.Options

// Check is [explore.Check] for the runs of this model.
func Check(w io.Writer, o Options) (checked, surprises int) {
	var all []explore.Run
	for _, r := range runs {
		all = append(all, r.explored())
	}
	return explore.Check(w, all, o)
}

func (r run) explored() explore.Run {
	e := explore.Run{
		Name: r.name, System: r.space(), Fails: r.fails, Walks: r.walks,
		Size: fmt.Sprintf("S%v D%v disks %d messages %d", r.ends[src], r.ends[dst], r.disks, r.messages),
	}
	if restored := r; r.removed != 0 {
		restored.removed = 0
		e.Restored = restored.space()
	}
	return e
}
