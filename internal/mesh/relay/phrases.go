package relay

import (
	"container/list"
	"hash/maphash"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

// Most of a packet's headers have crossed its link before. So each end numbers the phrases that it sends: addresses,
// landmarks and the heads of payloads. It spells a phrase until a parcel that does so has been acknowledged, and then
// sends the number alone. Loss and reordering therefore cost nothing, and both ends forget all when the session ends.
const (
	// mostPhrases of each sort have a number, which then takes two bytes at most.
	mostPhrases = 2048

	// A number goes to another phrase once it has been unused for as long as the link takes to carry this much.
	// Saving a few bytes less often than that is not worth the memory.
	phraseLifeBytes = 4 << 20
	// It is never so soon that a parcel which uses the number is likely to be on its way still.
	shortestPhraseLife = 30 * time.Second
)

func phraseLife(l *link.Link) time.Duration {
	return max(shortestPhraseLife, l.Airtime(phraseLifeBytes))
}

// phraseSeed has no effect on a run, short of a collision in 64 bits, which nobody who lacks it can bring about.
var phraseSeed = maphash.MakeSeed()

type phrase struct {
	hash   uint64
	usedAt time.Duration
	number uint16
	known  bool // to the friend
}

// A numbering is the sender's side of one sort of phrase.
type numbering struct {
	byHash map[uint64]*list.Element
	byUse  *list.List // the longest unused first
}

func (n *numbering) known(hash uint64) bool {
	e := n.byHash[hash]
	return e != nil && e.Value.(*phrase).known
}

// use returns the phrase with that hash, or nil if all numbers are taken.
func (n *numbering) use(hash uint64, now, life time.Duration) *phrase {
	if n.byHash == nil {
		n.byHash, n.byUse = map[uint64]*list.Element{}, list.New()
	}
	e := n.byHash[hash]
	if e == nil {
		if e = n.byUse.Front(); e != nil && now-e.Value.(*phrase).usedAt >= life {
			old := e.Value.(*phrase) // a late acknowledgement may still mark it as known
			delete(n.byHash, old.hash)
			e.Value = &phrase{hash: hash, number: old.number}
		} else if len(n.byHash) < mostPhrases {
			e = n.byUse.PushBack(&phrase{hash: hash, number: uint16(len(n.byHash))})
		} else {
			return nil
		}
		n.byHash[hash] = e
	}
	n.byUse.MoveToBack(e)
	p := e.Value.(*phrase)
	p.usedAt = now
	return p
}

// A glossary is the receiver's side of one sort of phrase.
type glossary[T any] []entry[T]

type entry[T any] struct {
	text T
	seq  uint32 // of the last parcel that spelt it, or 0
}

// learn ignores a parcel that a later spelling has overtaken.
func (g *glossary[T]) learn(number int, text T, seq uint32) {
	if number >= len(*g) {
		*g = append(*g, make([]entry[T], number+1-len(*g))...)
	}
	if seq >= (*g)[number].seq {
		(*g)[number] = entry[T]{text, seq}
	}
}

// look fails for a parcel so late that its number has gone to another phrase. A number is used alone only after its
// last spelling, so no other parcel is older than that.
func (g glossary[T]) look(number int, seq uint32) (text T, ok bool) {
	if number >= len(g) || g[number].seq == 0 || seq < g[number].seq {
		return text, false
	}
	return g[number].text, true
}
