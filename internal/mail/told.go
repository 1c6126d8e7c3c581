package mail

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A cursor of the outcomes carries the last results that its client was told. A node that has lost them with its disk
// takes them back from there. Otherwise it would call such a letter, or its repeat, pending and then unconfirmed.
type toldResult struct {
	print fingerprint
	fate  fate
}

// A fingerprint is 54 bits of a message's id.
type fingerprint uint64

const toldSize = 7 // bytes, with the fate

func fingerprintOf(id position, t tag) fingerprint {
	if t.keyed() {
		return fingerprint(binary.BigEndian.Uint64(t[tagSize-8:]) % (1 << 54))
	}
	const scatter = 0x9e3779b97f4a7c15 // puts the numbers of different boots far apart
	return fingerprint((uint64(id.boot)*scatter>>10 + id.n) % (1 << 54))
}

// toldResults are oldest first.
type toldResults []toldResult

func (list toldResults) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, t := range list {
		b = binary.LittleEndian.AppendUint64(b, uint64(t.print)<<2|uint64(t.fate-delivered))
		b = b[:len(b)-8+toldSize]
	}
	return b
}

func readToldResults(r *wire.Reader) toldResults {
	list := make(toldResults, r.Int(maxToldResults))
	for i := range list {
		var raw [8]byte
		copy(raw[:], r.Take(toldSize))
		bits := binary.LittleEndian.Uint64(raw[:])
		list[i] = toldResult{fingerprint(bits >> 2), delivered + fate(bits%4)}
	}
	return list
}

// tell passes an event, and reports whether the client should see it. It should not be told less than it knows.
func (list *toldResults) tell(e event) bool {
	print := fingerprintOf(e.id, e.tag)
	if e.fate < delivered {
		return !slices.ContainsFunc(*list, func(t toldResult) bool { return t.print == print })
	}
	*list = append((*list)[max(0, len(*list)+1-maxToldResults):], toldResult{print, e.fate})
	return true
}

// retold is the results that cursors of earlier boots have brought.
type retold struct {
	fates     map[fingerprint]retoldFate
	unapplied bool // some letter may have one
}

type retoldFate struct {
	fate
	by bootID // the last that the cursor has read from
}

// hearTold takes a cursor's results, also while the node is catching up.
func (b *Box) hearTold(c *cursor) {
	if len(c.marks) == 0 || !b.store.Earlier(c.testimony.mark) || len(b.retold.fates) >= maxTestimonies*maxToldResults {
		return
	}
	for _, t := range slices.Backward(c.told) {
		if b.retold.fates == nil {
			b.retold.fates = map[fingerprint]retoldFate{}
		}
		if _, known := b.retold.fates[t.print]; !known {
			b.retold.fates[t.print], b.retold.unapplied = retoldFate{t.fate, c.marks[len(c.marks)-1].boot}, true
		}
	}
}

// toldFate is the result that a client has had for a letter, or for its first try. A repeat that has left may arrive
// although that failed.
func (b *Box) toldFate(l *letter) (f fate, known bool) {
	r, known := b.retold.fates[fingerprintOf(l.id, l.tag)]
	repeatLeft := l.mayHaveLeft
	if l.recovered {
		repeatLeft = l.id.boot.blind() || l.id.boot > r.by
	}
	return r.fate, known && (r.fate == delivered || !l.tag.keyed() || !repeatLeft)
}

// expectTold is called for a letter that is about to be sent.
func (b *Box) expectTold(l *letter) {
	if _, heard := b.retold.fates[fingerprintOf(l.id, l.tag)]; heard {
		b.retold.unapplied = true
	}
}

// applyTold settles the letters whose results the clients know. A repeat that may have left is only sent no more.
func (b *Box) applyTold(now time.Duration) {
	if !b.retold.unapplied {
		return
	}
	b.retold.unapplied = false
	var found []*letter
	for _, l := range b.letters {
		if f, known := b.toldFate(l); known && l.ready && !l.decided {
			found = append(found, l)
		} else if f == expired {
			l.abandoned = true
		}
	}
	slices.SortFunc(found, func(a, b *letter) int { return cmp.Or(cmp.Compare(a.id.boot, b.id.boot), cmp.Compare(a.id.n, b.id.n)) })
	for _, l := range found {
		f, _ := b.toldFate(l)
		if b.settle(now, l, f); l.stream != nil {
			b.dispatch(l.stream.peer)
		}
	}
}
