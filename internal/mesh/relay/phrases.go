package relay

import (
	"hash/maphash"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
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

// A phrase is at its number, plus 1, in a ring that begins with the longest unused. Place 0 heads the ring.
type phrase struct {
	hash       uint64
	usedAt     time.Duration
	prev, next uint16
	known      bool // to the friend
}

// A numbering is the sender's side of one sort of phrase.
type numbering struct {
	places map[uint64]uint16 // by hash
	ring   []phrase
}

// The sorts of phrase.
const (
	addresses = iota
	landmarks
	heads
	sorts
)

// phrases are the numbers that the two ends of a link have given.
type phrases struct {
	ours [sorts]numbering

	theirAddresses glossary[Address]
	theirLandmarks glossary[wire.ID]
	theirHeads     glossary[string]
}

// A spelling is a phrase that a parcel has spelt.
type spelling struct {
	sort int
	hash uint64
}

// acknowledged takes a packet that has crossed. One that is very late teaches nothing: its numbers may have changed hands.
func (t *phrases) acknowledged(now time.Duration, p *Packet) {
	for _, s := range p.spelt {
		if n := &t.ours[s.sort]; now-p.packedAt < shortestPhraseLife {
			n.ring[n.places[s.hash]].known = true
		}
	}
}

func (n *numbering) known(hash uint64) bool {
	place := n.places[hash]
	return place != 0 && n.ring[place].known
}

// use returns the number of the phrase with that hash, or -1 if all are taken.
func (n *numbering) use(hash uint64, now, life time.Duration) (number int, known bool) {
	if n.places == nil {
		n.places, n.ring = map[uint64]uint16{}, make([]phrase, 1, 8)
	}
	place := n.places[hash]
	if place == 0 {
		if place = n.ring[0].next; place != 0 && now-n.ring[place].usedAt >= life {
			delete(n.places, n.ring[place].hash)
		} else if place = uint16(len(n.ring)); place <= mostPhrases {
			n.ring = append(n.ring, phrase{prev: place, next: place})
		} else {
			return -1, false
		}
		n.places[hash], n.ring[place].hash, n.ring[place].known = place, hash, false
	}
	p := &n.ring[place]
	n.ring[p.prev].next, n.ring[p.next].prev = p.next, p.prev
	p.prev, p.next, p.usedAt = n.ring[0].prev, 0, now
	n.ring[p.prev].next, n.ring[0].prev = place, place
	return int(place) - 1, p.known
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
