package bulletin

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A witness is a friend that has stayed on through some of this node's restarts, and so knows better how long those took. Its run
// is one that an earlier run of this node has met. Of outages before that it knows no more than this node.

const (
	// runID stands among the digests before the run of their sender. Release v0.5 skips it.
	runID    wire.ID = 0
	keptRuns int     = 256
)

type metRun struct {
	run uint64
	off time.Duration // that this node has guessed at since they first met
}

type witnesses struct {
	met       []metRun          // the latest last
	witnessed [64]time.Duration // the off of the friend in each slot
	runs      [64]uint64        // and its run, or 0
}

func (b *Board) meet(slot int, run uint64) {
	m, i := metRun{run: run}, slices.IndexFunc(b.met, func(had metRun) bool { return had.run == run })
	if i >= 0 {
		m = b.met[i]
		b.met = slices.Delete(b.met, i, i+1)
	}
	b.met, b.witnessed[slot], b.runs[slot] = append(b.met, m), m.off, run
	if b.met = b.met[max(0, len(b.met)-keptRuns):]; i < 0 && b.Timed() && b.Changed != nil {
		b.Changed()
	}
}

func (b *Board) appendRuns(saved []byte) []byte {
	saved = binary.AppendUvarint(saved, uint64(len(b.met)))
	for _, m := range b.met {
		saved = wire.AppendMillis(binary.BigEndian.AppendUint64(saved, m.run), min(m.off, MostLifetime))
	}
	return saved
}

func readRuns(in *wire.Reader) (met []metRun) {
	for range in.Int(keptRuns) {
		met = append(met, metRun{in.Uint64(), wire.Millis(in)})
	}
	return met
}
