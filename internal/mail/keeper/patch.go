package keeper

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
	"harborline.example/voltmesh/internal/wire"
)

// The friend that hands a node a body has that body already, under its sender's seal. So its copy of the batch has the
// body in that form, and the owner only says where it belongs. A keeper that no longer has it asks for the whole batch.

const (
	// PatchSize is about what a patch takes in an owner's message.
	PatchSize = 47
	// MaxPatches is the most in one batch.
	MaxPatches = 1024

	// Bodies are remembered for as long as the largest letter needs on a slow link, as far as all together fit.
	// One letter's worth stays for as long as that needs on a radio with a limit on airtime.
	allHandedFor = 2 * time.Minute
	handedFor    = 3 * time.Hour
	oneLetter    = 96 << 10
	HandedBytes  = 512 << 10
	// Senders count alike, so a patch may fit several bodies by all but its hash. This many are tried.
	mostTries = 32
)

// A Patch is a stretch of a batch that is cut out of its seal, and stored as it was in a datagram.
type Patch struct {
	At, Size int      // in the batch
	Pad      post.Pad // of the datagram, with a key that only the owner can unmask
	Offset   int      // in the datagram's text
	Text     []byte   // the stretch under that pad; the owner sends only its Check
	Check    uint64
}

// Checked returns the patch with the check of a text: a hash, and its first byte. The hash covers the masked key, so no sender
// can make two texts with one check.
func (p Patch) Checked(text []byte) Patch {
	sum := sha256.Sum256(slices.Concat(p.Pad.Key[:], text))
	p.Check = binary.BigEndian.Uint64(sum[:])<<8 | uint64(text[0])
	return p
}

// patchesSize is about what appendPatches adds.
func (m *Message) patchesSize() (size int) {
	for _, p := range m.Patches {
		size += len(p.Pad.Key) + len(p.Text) + 20
	}
	return size
}

func appendPatches(b []byte, patches []Patch) []byte {
	b = binary.AppendUvarint(b, uint64(len(patches)))
	for _, p := range patches {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.At)), uint64(p.Size))
		b = binary.AppendUvarint(binary.AppendUvarint(append(b, p.Pad.Key[:]...), p.Pad.Count), uint64(p.Offset))
		if b = append(b, p.Text...); p.Text == nil {
			b = binary.BigEndian.AppendUint64(b, p.Check)
		}
	}
	return b
}

func readPatches(r *wire.Reader, filled bool) (patches []Patch) {
	for n := r.Int(MaxPatches); n > 0 && r.Err() == nil; n-- {
		p := Patch{At: r.Int(MaxSealed), Size: r.Int(post.MaxPayload)}
		copy(p.Pad.Key[:], r.Take(len(p.Pad.Key)))
		if p.Pad.Count, p.Offset = r.Uvarint(), r.Int(post.MaxPayload); filled {
			p.Text = r.Take(p.Size)
		} else {
			p.Check = r.Uint64()
		}
		if patches = append(patches, p); p.Size == 0 {
			r.Fail()
		}
	}
	return patches
}

// Patched is the number of bytes that a batch has in patches.
func (m *Message) Patched() (bytes int) {
	for _, p := range m.Patches {
		bytes += p.Size
	}
	return bytes
}

// Unfilled is the same, if they lack their texts.
func (m *Message) Unfilled() int {
	if len(m.Patches) == 0 || m.Patches[0].Text != nil {
		return 0
	}
	return m.Patched()
}

// handouts are the bodies that this node has lately handed to the friends that they were for, oldest first.
type handouts struct {
	list  []handout
	bytes int
}

type handout struct {
	to    identity.Name
	at    time.Duration
	count uint64
	text  []byte
}

// HandedCost is what a text counts toward HandedBytes.
func HandedCost(text []byte) int { return len(text) + 128 }

// Handed says that a body is going to a friend over their link. It keeps the text, which is as [post.Hidden] returns it.
func (k *Keeper) Handed(now time.Duration, to identity.Name, count uint64, text []byte) {
	hs, h := &k.handouts, handout{to, now, count, text}
	if len(text) <= PatchSize {
		return
	}
	hs.list, hs.bytes = append(hs.list, h), hs.bytes+HandedCost(text)
	for hs.bytes > HandedBytes || now >= hs.list[0].at+handedFor || hs.bytes > oneLetter && now >= hs.list[0].at+allHandedFor {
		hs.dropOldest()
	}
}

func (hs *handouts) dropOldest() {
	hs.bytes -= HandedCost(hs.list[0].text)
	hs.list[0], hs.list = handout{}, hs.list[1:]
}

// fill reports whether all patches now have their texts.
func (hs *handouts) fill(owner identity.Name, patches []Patch) bool {
	for i := range patches {
		if n := hs.find(owner, &patches[i]); n >= 0 {
			patches[i].take(hs.list[n].text)
		} else if patches[i].Text == nil {
			return false
		}
	}
	return true
}

func (p *Patch) take(text []byte) { p.Text = text[p.Offset:][:p.Size] }

// find returns the index of the body with the text that a patch lacks, or -1.
func (hs *handouts) find(owner identity.Name, p *Patch) int {
	for i, tries := len(hs.list)-1, 0; i >= 0 && tries < mostTries && p.Text == nil; i-- {
		if h := &hs.list[i]; h.count == p.Pad.Count && h.to == owner && p.Offset+p.Size <= len(h.text) && h.text[p.Offset] == byte(p.Check) {
			if text := h.text[p.Offset:][:p.Size]; p.Checked(text).Check == p.Check {
				return i
			}
			tries++
		}
	}
	return -1
}

// A gap is a batch whose patches could not be filled. Nothing from there on is reported as stored until it is.
type gap struct {
	mark.Run
	from, until uint64 // offsets: of a byte of its first form, and of the end of the whole one, or 0 until that has come
}

// maxGaps is far more than the batches that an owner has on their way.
const maxGaps = 8192

// miss asks the owner for the whole of a batch that ends at that offset. It reports false if too many are missing.
func (c *session) miss(now time.Duration, run mark.Run, end uint64) (ok bool) {
	c.gaps, c.resendAt = append(c.gaps, gap{Run: run, from: end - 1}), now+resendAfter
	c.stream.Write((&Message{Verb: Fetch, Run: run}).Encode())
	return len(c.gaps) <= maxGaps
}

// closeGap is for each batch that is queued.
func (c *session) closeGap(run mark.Run, end uint64) {
	if i := slices.IndexFunc(c.gaps, func(g gap) bool { return g.Run == run && g.until == 0 }); i >= 0 {
		c.gaps[i].until = end
	}
}

// reported is the offset up to which all that the owner has asked for is synced.
func (c *session) reported() uint64 {
	for ; len(c.gaps) > 0; c.gaps = c.gaps[1:] {
		if g := c.gaps[0]; g.until == 0 || c.stored < g.until {
			return min(c.stored, g.from)
		}
	}
	return c.stored
}

// PatchLabel names the patch at a place in the batch that begins with a mark.
func PatchLabel(batch mark.Mark, at int) []byte {
	return binary.AppendUvarint(batch.Append(nil, mark.Mark{}), uint64(at))
}

// PatchText returns the text of a stored patch, or nil.
func (k *Keeper) PatchText(owner identity.Name, label []byte) []byte {
	const largest = 128 << 10 // more than a batch with a new letter; it bounds what one label can have read
	r, s := wire.NewReader(label), k.shelf(owner)
	batch, at := mark.Read(r, mark.Mark{}), r.Int(largest)
	if s == nil || s.removed || s.outdated || r.Err() != nil {
		return nil
	}
	if h, held := s.batches.find(batch); held && h.size <= largest {
		m, _ := ParseMessage(s.read(k.disk, h))
		if s.reload {
			k.due = 0
		}
		if i := slices.IndexFunc(m.Patches, func(p Patch) bool { return p.At == at }); i >= 0 {
			return m.Patches[i].Text
		}
	}
	return nil
}
