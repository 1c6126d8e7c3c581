package field

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A new field is solved from below: each node speaks before its friends further out have fed anything back. So all
// that the dead band hides has the same sign, and adds up along a path. For its first moments at a node, a field
// is therefore also looked at on a slow beat, and told again if it has moved by more than a finer band.
const (
	fineBand    = Neper / 4
	polishGap   = 300 * time.Millisecond
	polishBeats = 5
)

func (t *Table) startPolishing(now time.Duration, r uint16) {
	t.rows[r].beats, t.polishAt = polishBeats, min(t.polishAt, now+polishGap)
}

func (t *Table) polish(now time.Duration) {
	t.polishAt = wire.Never
	for i := range t.rows {
		w := &t.rows[i]
		if w.beats == 0 {
			continue
		}
		if level, sag, _ := t.voltage(uint16(i)); !w.sink && w.said != None && w.moved(level, sag) > fineBand {
			t.say(now, uint16(i), level, sag)
		}
		if w.beats--; w.beats > 0 {
			t.polishAt = now + polishGap
		}
	}
}
