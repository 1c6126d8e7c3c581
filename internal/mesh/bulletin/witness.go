package bulletin

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A witness is a friend that has stayed on through this node's restart, and so knows better how long that took. Its run is one
// that an earlier run of this node has met.

const (
	// runID stands among the digests before the run of their sender. Release 9ca07a8 skips it.
	runID    wire.ID = 0
	keptRuns int     = 256
)

type witnesses struct {
	met, metBefore []uint64 // runs, the latest last
	stayedOn       slots
}

func (b *Board) meet(slot int, run uint64) {
	b.stayedOn.set(slot, slices.Contains(b.metBefore, run))
	news := !slices.Contains(b.met, run)
	b.met = append(slices.DeleteFunc(b.met, func(had uint64) bool { return had == run }), run)
	if b.met = b.met[max(0, len(b.met)-keptRuns):]; news && b.Timed() && b.Changed != nil {
		b.Changed()
	}
}

func (b *Board) appendRuns(saved []byte) []byte {
	saved = binary.BigEndian.AppendUint64(saved, b.Run)
	for _, runs := range [][]uint64{b.met, b.metBefore} {
		saved = binary.AppendUvarint(saved, uint64(len(runs)))
		for _, run := range runs {
			saved = binary.BigEndian.AppendUint64(saved, run)
		}
	}
	return saved
}

func (b *Board) readRuns(in *wire.Reader) {
	read := func() (runs []uint64) {
		for range in.Int(keptRuns) {
			runs = append(runs, in.Uint64())
		}
		return runs
	}
	run := in.Uint64()
	if b.met, b.metBefore = read(), read(); run != b.Run {
		b.metBefore = slices.Clone(b.met)
	}
}
