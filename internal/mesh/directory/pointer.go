package directory

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A holder is further away than the nearest landmark, and seldom on the way to the name. So each node has one of its
// anchors put a pointer on its page, which the books of all groups copy: three bytes of its ID. That is enough for any
// landmark to send an introduction the right way. It is only a hint, so it is never struck off, and may be another node's.
const (
	pointerSize = 3
	// mostPointers bounds a page's. A fair share in a network of a million is 667.
	mostPointers = 2048
)

// pointers are in the order that they were written.
type pointers []byte

func pointerTo(id wire.ID) []byte { return []byte{byte(id >> 17), byte(id >> 9), byte(id >> 1)} }

func (ps pointers) len() int { return len(ps) / pointerSize }

func (ps pointers) has(id wire.ID) bool {
	for from, pointer := 0, pointerTo(id); ; from++ {
		i := bytes.Index(ps[from:], pointer)
		if from += i; i < 0 || from%pointerSize == 0 {
			return i >= 0
		}
	}
}

// add reports whether it did.
func (ps *pointers) add(id wire.ID) bool {
	if ps.len() >= mostPointers || ps.has(id) {
		return false
	}
	*ps = append(*ps, pointerTo(id)...)
	return true
}

// pointedAt returns up to three landmarks in reach whose pages point to a node.
func (b *book) pointedAt(id wire.ID) (anchors relay.Anchors) {
	list := anchors[:0]
	for _, p := range b.pages {
		if p.pointers.hasWard(id) && b.inReach(p.landmark) { // so that no introduction crosses its radio
			return relay.ByExit(p.landmark, 0)
		}
		if len(list) < len(anchors) && p.pointers.has(id) && b.inReach(p.landmark) {
			list = append(list, p.landmark)
		}
	}
	return anchors
}

// choosePointing picks the anchor that is to point to this node, before a round of hellos. It takes no hello of its own.
func (a *anchoring) choosePointing() {
	if slices.ContainsFunc(a.chosen, func(c anchor) bool { return c.id == a.pointing && a.inReach(c.id) }) {
		return
	}
	a.pointing = 0
	for _, c := range a.chosen {
		if !c.confirmed && (a.pointing == 0 || a.byDistance(c.id, a.pointing) < 0) {
			a.pointing = c.id
		}
	}
}

func (d depth) appendPointerCount(b []byte, count int) []byte {
	if d == 0 {
		return b
	}
	return binary.AppendUvarint(b, uint64(count))
}

func (d depth) readPointerCount(in *wire.Reader) int {
	if d == 0 {
		return 0
	}
	return in.Int(mostPointers)
}
