package copies

import (
	"bytes"
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// This is the owner's side of [keeper.Patch].

// A friend that has forgotten one body gets no patches for this long. It has likely forgotten more, and each holds up its answers.
const restAfterMiss = 10 * time.Second

// Passages are the stretches of a record that friends have relayed.
type Passages struct {
	roster *roster
	list   []passage
}

// Passages returns none so far.
func (c *Copier) Passages() Passages { return Passages{roster: c.roster} }

type passage struct {
	via    *friend // or nil for a piece of this node's own letter; see enclose.go
	to     *friend // the destination of such a letter, if that is a friend on a shared channel
	handed int64   // its count, after this one
	place  uint64  // the first of its batch
	patch  keeper.Patch
}

// Add notes that some bytes of a datagram will lie at that offset, if a patch would be shorter than they are.
func (ps *Passages) Add(d *post.Datagram, piece []byte, at int) {
	if f, offset := ps.roster.friend(d.Via), bytes.Index(d.Padded, piece); f != nil && offset >= 0 && len(piece) > keeper.PatchSize*3/2 {
		f.handed += int64(keeper.HandedCost(piece))
		ps.list = append(ps.list, passage{via: f, handed: f.handed, patch: keeper.Patch{At: at, Size: len(piece), Pad: d.Pad, Offset: offset}})
	}
}

// Relayed takes the passages in the last so many bytes of the record that was just appended to a batch. They must not overlap.
func (c *Copier) Relayed(home batch.Home, bytes int, passages Passages) {
	sorts.By(passages.list, func(a, b passage) int { return a.patch.At - b.patch.At })
	for _, p := range passages.list {
		p.place, p.patch.At = home.Batch.Place, p.patch.At+len(home.Batch.Body)-bytes
		c.passages = append(c.passages, p)
	}
}

// passagesFrom returns those of the batches from a place on.
func (c *Copier) passagesFrom(place uint64) []passage {
	i, _ := slices.BinarySearchFunc(c.passages, place, func(p passage, place uint64) int { return cmp.Compare(p.place, place) })
	if i == len(c.passages) {
		return nil
	}
	return c.passages[i:]
}

// takesPatches is false for a friend that is short of room, as they make its copies a little larger.
func (f *friend) takesPatches() bool { return f.fills && f.hasRoom(window) }

// patches calls yield with those that a friend could fill in a batch.
func (c *Copier) patches(now time.Duration, f *friend, b *batch.Batch, yield func(*keeper.Patch)) {
	if !f.takesPatches() || now < f.patchesAt || b.Term != c.row.Head.Term {
		return
	}
	list := c.passagesFrom(b.Place)
	for i := 0; i < min(len(list), keeper.MaxPatches) && list[i].place == b.Place; i++ {
		if list[i].via == f && f.handed-list[i].handed < keeper.HandedBytes*3/4 { // else it has likely forgotten
			yield(&list[i].patch)
		}
	}
}

// spared is how many of a batch's bytes need not cross a friend's link.
func (c *Copier) spared(now time.Duration, f *friend, b *batch.Batch) (bytes int) {
	c.patches(now, f, b, func(p *keeper.Patch) { bytes += p.Size - keeper.PatchSize })
	return bytes
}

// copyFor returns the request by which a friend gets a batch.
func (c *Copier) copyFor(now time.Duration, f *friend, b *batch.Batch) *request {
	r := &request{batch: b, spared: c.spared(now, f, b)}
	c.patches(now, f, b, func(p *keeper.Patch) { r.Patches = append(r.Patches, *p) })
	if b.Enclosed &^= f.bit; b.Rare().Staged != nil {
		c.finishShare(now, f, r)
	} else if r.Patches == nil && c.encloses(f, b) && b.Term == c.row.Head.Term {
		for _, p := range c.passagesFrom(b.Place) {
			if p.place != b.Place {
				break
			} else if p.via == nil && p.patch.Size >= f.leastEnclosure() {
				r.Patches, b.Enclosed = append(r.Patches, p.patch), b.Enclosed|f.bit
			}
		}
	}
	return r
}

// sendWhole is for a friend that could not fill a batch's patches. It reports no later request until it has this one.
func (f *friend) sendWhole(run mark.Run) {
	if i := slices.IndexFunc(f.requests, func(r *request) bool { return r.whole != nil && r.Run == run }); i >= 0 {
		r := f.requests[i]
		f.stream.Write(f.encode(r.whole))
		f.spared, r.spared, r.whole = f.spared-r.spared, 0, nil
		f.patchesAt, r.batch.Enclosed = f.heardAt+restAfterMiss, r.batch.Enclosed&^f.bit
		for _, r := range f.requests[i:] {
			r.dueAt = f.heardAt + f.transit(f.stream.Unacked())
		}
	}
}

// cut returns a sealed batch with patches, which its seal still covers. They have their texts only if they are to be enclosures.
func (s *Secrets) cut(whole *keeper.Message, body []byte, patches []keeper.Patch, enclose bool) *keeper.Message {
	m, from := &keeper.Message{Verb: keeper.Batch, Run: whole.Run}, 0
	for _, p := range patches {
		text := slices.Clone(body[p.At:][:p.Size])
		if enclose {
			p.Pad = s.padOf(m.Run.Mark, p.At, text)
		}
		p.Pad.XOR(text, p.Offset)
		if s.mask(m.Run, &p); enclose {
			p.Text = text
		}
		m.Patches, m.Sealed, from = append(m.Patches, p.Checked(text)), append(m.Sealed, whole.Sealed[from:p.At]...), p.At+p.Size
	}
	m.Sealed = append(m.Sealed, whole.Sealed[from:]...)
	return m
}

// mend returns a batch as it was sealed, if its patches are genuine.
func (s *Secrets) mend(m *keeper.Message) (sealed []byte) {
	if len(m.Patches) == 0 {
		return m.Sealed
	}
	own, rest := post.PadOf(&s.key, nonce(m.Run)), wire.NewReader(m.Sealed)
	for _, p := range m.Patches {
		sealed = append(append(sealed, rest.Take(max(0, p.At-len(sealed)))...), p.Text...)
		text := sealed[len(sealed)-len(p.Text):]
		s.mask(m.Run, &p)
		p.Pad.XOR(text, p.Offset)
		own.XOR(text, p.At)
	}
	return append(sealed, rest.Rest()...)
}

// mask hides the key of a patch, or shows it. Each place of each batch has a mask of its own, and only ever one key.
func (s *Secrets) mask(run mark.Run, p *keeper.Patch) {
	subtle.XORBytes(p.Pad.Key[:], p.Pad.Key[:], s.hash('p', binary.AppendUvarint(run.Append(nil, mark.Mark{}), uint64(p.At))))
}
