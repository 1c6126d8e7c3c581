package keeper

import "slices"

// An owner on a slow link sends a large body ahead of its batch, piece by piece, so that short batches can pass it.
// The batch then has each piece as a [Patch]. Pieces are only in memory, and nothing relies on them.

// stagedBytes is the room for one session's pieces: three of the largest bodies.
const stagedBytes = 256 << 10

// stagesMark lies where v0.3 has a boot, which is odd. Only an owner of this format or a later one is given it.
const stagesMark, stagesFrom = 2, 5

func (c *session) stage(piece []byte) {
	hs := &c.staged
	hs.list, hs.bytes = append(hs.list, handout{text: slices.Clone(piece)}), hs.bytes+HandedCost(piece)
	for hs.bytes > stagedBytes {
		hs.dropOldest()
	}
}

// unstage moves pieces into the patches that they belong to.
func (c *session) unstage(patches []Patch) []Patch {
	hs := &c.staged
	for i := range patches {
		if n := hs.find("", &patches[i]); n >= 0 {
			piece := hs.list[n].text
			patches[i].take(piece)
			hs.list, hs.bytes = slices.Delete(hs.list, n, n+1), hs.bytes-HandedCost(piece)
		}
	}
	return patches
}
