package mail

import (
	"bytes"
	"encoding/binary"
	"slices"

	keeper "harborline.example/voltmesh/internal/oldkeeper"
	"harborline.example/voltmesh/internal/wire"
)

// closed is what a disk can vouch for without a majority of friends. Nothing is taken under an era once it is closed,
// so a disk that knew it in full then does so for good, however old that disk becomes. It is no fact, because a
// keeper's copy may come back in part.
type closed struct {
	eras   eras
	hidden era      // was still open; the keepers of its roster have all that was shown under it
	roster uint64   // the one that it was for
	boots  []bootID // the latest that ran on this disk
}

func (c closed) encode() []byte {
	return appendList(binary.AppendUvarint(c.hidden.append(appendList(nil, c.eras)), c.roster), c.boots)
}

func decodeClosed(b []byte) (closed, error) {
	r := wire.NewReader(b)
	c := closed{readList[era](r, maxEras), readEra(r), r.Uvarint(), readList[bootID](r, maxCursorMarks)}
	if err := r.Close(); err != nil {
		return closed{}, err
	}
	return c, nil
}

// inherit returns the eras that the next boot owns, whether or not its history is complete.
func (c closed) inherit(h keeper.History) eras {
	if c.hidden != 0 && h.Backed == c.roster {
		return joinEras(maxEras, c.eras, eras{c.hidden})
	}
	return c.eras
}

func (b *Box) writeClosed() {
	c := closed{eras: slices.DeleteFunc(slices.Clone(b.self.owned), func(e era) bool { return e == allEras || e == b.current })}
	c.boots = union(maxCursorMarks, b.closed.boots, []bootID{b.self.boot})
	if b.current%eraFamily >= eraStep {
		c.eras = append(c.eras, b.current-b.current%eraStep-1) // every one before it
	}
	if b.current.hidden() {
		c.hidden, c.roster = b.current, b.currentRoster
	}
	if value := c.encode(); !bytes.Equal(value, b.store.Get(closedKey)) {
		b.store.Put(closedKey, value)
	}
}

// forgetClosed is for a disk that has lost records of what it took.
func (b *Box) forgetClosed() {
	b.closed = closed{}
	b.store.Delete(closedKey)
}
