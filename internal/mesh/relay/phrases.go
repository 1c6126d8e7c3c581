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
	same       uint16 // the next in its bucket
	known      bool   // to the friend
}

// A numbering is the sender's side of one sort of phrase.
type numbering struct {
	buckets []uint16 // the first place of each, by hash. Go's map would take as much memory again as the ring.
	ring    []phrase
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
			n.ring[n.place(s.hash)].known = true
		}
	}
}

// pointerTo returns what refers to the phrase with that hash, or else the end of its bucket.
func (n *numbering) pointerTo(hash uint64) *uint16 {
	at := &n.buckets[hash&uint64(len(n.buckets)-1)]
	for *at != 0 && n.ring[*at].hash != hash {
		at = &n.ring[*at].same
	}
	return at
}

// place is 0 if no phrase has that hash.
func (n *numbering) place(hash uint64) uint16 {
	if n.buckets == nil {
		return 0
	}
	return *n.pointerTo(hash)
}

// grow adds a place, which is in no bucket and a ring by itself.
func (n *numbering) grow() {
	place := uint16(len(n.ring))
	if int(place) > len(n.buckets) {
		n.buckets = make([]uint16, max(8, 2*len(n.buckets)))
		for i := uint16(1); i < place; i++ {
			*n.pointerTo(n.ring[i].hash), n.ring[i].same = i, 0
		}
	}
	n.ring = wire.Extend(n.ring, 1)
	n.ring[place] = phrase{prev: place, next: place}
}

func (n *numbering) known(hash uint64) bool {
	place := n.place(hash)
	return place != 0 && n.ring[place].known
}

// peek is like use, and changes nothing. For a phrase that has no number, it returns the highest.
func (n *numbering) peek(hash uint64) (number int, known bool) {
	if place := n.place(hash); place != 0 {
		return int(place) - 1, n.ring[place].known
	}
	return mostPhrases - 1, false
}

// use returns the number of the phrase with that hash, or -1 if all are taken.
func (n *numbering) use(hash uint64, now, life time.Duration) (number int, known bool) {
	if n.ring == nil {
		n.ring = make([]phrase, 1, 4)
	}
	place := n.place(hash)
	if place == 0 {
		if place = n.ring[0].next; place != 0 && now-n.ring[place].usedAt >= life {
			*n.pointerTo(n.ring[place].hash) = n.ring[place].same
		} else if place = uint16(len(n.ring)); place <= mostPhrases {
			n.grow()
		} else {
			return -1, false
		}
		*n.pointerTo(hash) = place
		n.ring[place].hash, n.ring[place].same, n.ring[place].known = hash, 0, false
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
		*g = wire.Extend(*g, number+1-len(*g))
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
