package inbox

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mail/packed"
	"harborline.example/voltmesh/internal/wire"
)

// kindID is what a trim leaves of a verdict that is kept only so that a repeat of its letter is known.
// Its head is a gist, and its tail a digest and any likeness.
const kindID = maillog.BriefKind + 8

// ids has the verdicts on the latest keyed or early letters, in about 31 bytes each. They are in the order of their keys once
// the inbox is open.
type ids struct {
	*packed.Table[gist, idRow]
	salt  uint64
	brief []byte // the last that was carried
}

// A digest stands for a sender and a tag, under a secret of the node's. A new letter has that of another less than once in 10^16.
type digest [9]byte

type idRow struct {
	digest
	likeness likeness
}

// A gist is what a verdict says.
type gist struct {
	refused    bool
	own        bool                // the node is the sender
	keys       identity.Generation // the sender's, if it has a likeness
	comparable bool                // its likeness is of a fingerprint, unlike those of v0.6
	era        mark.Term
	bars       mark.Mark // up to this number, if it is a bar
}

const (
	refusedGist = 1 << iota
	ownGist
	likenessGist
	comparableGist
)

func (d *digest) hash() uint32 { return binary.LittleEndian.Uint32(d[:]) }

func newIDs(log *maillog.Log) ids {
	return ids{Table: packed.NewTable[gist]((*idRow).hash), salt: log.MAC('d', nil)}
}

func (t *ids) digest(from identity.Name, tag letter.Tag) digest {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 128), t.salt)
	sum := sha256.Sum256(append(append(b, tag[:]...), from...))
	return digest(sum[:])
}

// find returns the row of a verdict, or -1.
func (t *ids) find(d digest, key mark.Mark) int {
	i := t.Find(0, d.hash())
	for i >= 0 && t.Key(i) != key {
		i = t.FindBefore(0, d.hash(), i)
	}
	return i
}

// idTag stands for a letter's id. If it has no key, that is its number.
func idTag(number mark.Mark, tag letter.Tag) letter.Tag {
	if tag.Keyed() {
		return tag
	}
	b := binary.BigEndian.AppendUint64(make([]byte, 0, len(tag)), uint64(number.Term))
	return letter.Tag(binary.BigEndian.AppendUint64(b, number.Place<<32|uint64(number.Boot)))
}

// mayPredateBoot reports whether a letter of that age may be older than this boot. If the boot began on an image, a lost
// branch may then have taken it too. Only its id shows that once the entry is freed.
func (in *Inbox) mayPredateBoot(now, age time.Duration) bool {
	return age >= in.log.Uptime(now) // restoring an image takes longer than an age errs by
}

// add takes a verdict, also for a second time.
func (t *ids) add(v *verdict, c *record, own bool) {
	g := gist{refused: v.refused, own: own, era: v.era}
	if v.bar {
		g.bars = v.number.Mark
	}
	if c.likeness.some() {
		g.keys, g.comparable = v.number.Term.Generation(), !c.oldLikeness
	}
	t.put(v.Key, g, idRow{t.digest(v.from.name, idTag(v.number.Mark, v.tag)), c.likeness})
}

func (t *ids) put(key mark.Mark, g gist, row idRow) {
	if t.find(row.digest, key) < 0 {
		t.Append(key, g, row)
	}
}

// carry returns the brief of a verdict, or nil if that is forgotten.
func (t *ids) carry(d digest, key mark.Mark) []byte {
	i := t.find(d, key)
	if i < 0 {
		return nil
	}
	g, like, tail := t.Shared(i), t.Row(i).likeness, append(make([]byte, 0, 16), d[:]...)
	head := append(make([]byte, 0, 32), wire.Bit(g.refused, refusedGist)|wire.Bit(g.own, ownGist)|wire.Bit(like.some(), likenessGist)|wire.Bit(g.comparable, comparableGist))
	if g.refused {
		head = g.bars.Append(g.era.Append(head), none)
	}
	if like.some() {
		head, tail = append(head, byte(g.keys)), append(tail, like[:]...)
	}
	t.brief = maillog.Brief(t.brief, kindID, head, tail)
	return t.brief
}

func parseID(data []byte) (g gist, row idRow, err error) {
	r := maillog.ReadBrief(data)
	flags := r.Byte()
	if g.refused, g.own = flags&refusedGist != 0, flags&ownGist != 0; g.refused {
		g.era, g.bars = mark.ReadTerm(r), mark.Read(r, none)
	}
	if flags&likenessGist != 0 {
		g.keys, g.comparable = identity.Generation(r.Byte()), flags&comparableGist != 0
	}
	if copy(row.digest[:], r.Take(len(row.digest))); flags&likenessGist != 0 {
		row.likeness = readLikeness(r)
	}
	return g, row, r.Close()
}

// withTag yields the verdicts on a keyed letter, the latest first. Of one that is kept only for its id, it makes a copy
// that has no number, unless it is a bar.
func (in *Inbox) withTag(s *source, tag letter.Tag) iter.Seq[*verdict] {
	return func(yield func(*verdict) bool) {
		if !tag.Keyed() {
			return
		}
		t := &in.ids
		d := t.digest(s.name, tag)
		for i := t.Find(0, d.hash()); i >= 0; i = t.FindBefore(0, d.hash(), i) {
			if t.Row(i).digest == d && !yield(in.recollect(s, tag, t.Key(i), t.Shared(i))) {
				return
			}
		}
	}
}

func (in *Inbox) recollect(s *source, tag letter.Tag, key mark.Mark, g *gist) *verdict {
	if v := in.byKey[key]; v != nil {
		return v
	}
	return &verdict{Item: feed.Item{Key: key}, from: s, number: mark.Ticket{Mark: g.bars}, tag: tag, era: g.era, refused: g.refused, bar: !g.bars.None()}
}
