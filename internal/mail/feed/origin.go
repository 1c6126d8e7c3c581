package feed

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A half-open log cannot tell what a position from before the loss has passed: its boot may be on a branch that is lost.
// So a cursor keeps such positions as they came, with all that a whole log needs in order to place them.

// An origin is where a cursor's positions in whole terms come from. Only its first trail has one.
type origin struct {
	// unchecked says that no whole log has seen them since the loss.
	unchecked bool
	// brought says that the reader itself had them before the loss. Those that were stored for it may be out of date.
	brought bool
	// boots led to the latest position. The basis of its term may follow them. See [Cursor.Format].
	boots [mostBoots]uint32
	count uint8
}

// mostBoots has room for a position's ancestors and a basis.
const mostBoots = 6

func readBoots(r *wire.Reader, count int) (o origin) {
	for range count {
		if boot := r.Uint32(); o.count < mostBoots {
			o.boots[o.count] = boot
			o.count++
		}
	}
	return o
}

func (o *origin) append(b []byte) []byte {
	b = append(wire.AppendBool(b, o.brought), o.count)
	for _, boot := range o.boots[:o.count] {
		b = binary.BigEndian.AppendUint32(b, boot)
	}
	return b
}

func readOrigin(r *wire.Reader) origin {
	brought := r.Bool()
	o := readBoots(r, r.Int(mostBoots))
	o.unchecked, o.brought = true, brought
	return o
}

// rewind takes each position on a branch that is lost back to where the log went another way. It ends the origin.
func (c *Cursor) rewind(log *maillog.Log) {
	from := c[0].origin
	for n := range c {
		c[n].origin = origin{}
		for i, p := range c[n].Positions() {
			c[n].list[i].At = log.Past.Rewind(p.At, from.boots[:from.count])
		}
	}
}

// Resumable returns the position from which a reader may go on in the log from before a loss. It must have kept that
// itself, and have moved in the position's own term, so that it has had all that this began with.
func (t *Trail) Resumable() (at mark.Mark, may bool) {
	last := t.lastWhole()
	return last.At, t.brought && last.At.Term == last.In && !last.At.None() && last.Also.None()
}

// Resume says that the reader has now had every item from that position up to a mark.
func (t *Trail) Resume(to mark.Mark) { t.add(Position{In: to.Term, At: to}) }

// Terms returns those in which the reader has moved.
func (t *Trail) Terms() (terms []mark.Term) {
	for _, p := range t.Positions() {
		terms = append(terms, p.In)
	}
	return terms
}

// basis is 0 if there is none.
func (o *origin) basis() uint64 {
	if o.count < 2 {
		return 0
	}
	return uint64(o.boots[o.count-2])<<32 | uint64(o.boots[o.count-1])
}
