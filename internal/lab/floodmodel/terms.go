package floodmodel

import (
	"iter"
	"math/bits"
)

// A set of letters, or of terms.
type set uint8

func only(i uint8) set          { return 1 << i }
func (s set) has(i uint8) bool  { return s&only(i) != 0 }
func (s set) covers(o set) bool { return o&^s == 0 }

func (s set) each() iter.Seq[uint8] {
	return func(yield func(uint8) bool) {
		for ; s != 0 && yield(uint8(bits.TrailingZeros8(uint8(s)))); s &= s - 1 {
		}
	}
}

func (s set) where(is func(uint8) bool) (some set) {
	for i := range s.each() {
		if is(i) {
			some |= only(i)
		}
	}
	return some
}

// A maybe is a letter, a term, or none.
type maybe uint8

const none maybe = 0

func some(i uint8) maybe        { return maybe(i + 1) }
func (m maybe) value() uint8    { return uint8(m - 1) }
func (m maybe) is(i uint8) bool { return m == some(i) }

const maxTerms = 8

// A term is named by its index, which is its place in real time. No node can see that.
type term struct {
	rank    uint8 // its place by number, which is all that a mark shows
	follows set   // the terms that it knew of as it began
	era     uint8 // named by its first term
	half    bool
}

// A lineage is all the terms that one node has ever begun. Term 0 is the first, and every node knows of it.
type lineage struct {
	terms [maxTerms]term
	now   uint8 // the latest
	own   set   // those since the node last lost its disk, while it is half open
}

// A clock is what numbers a new term, if the node does not know of the last.
type clock bool

const right, slow clock = false, true

// begin starts a term above the known ones. With a slow clock it is below all others.
func (g *lineage) begin(known set, c clock, half bool) *term {
	t := term{follows: known | 1, half: half}
	for i := range known.each() {
		t.follows |= g.terms[i].follows
	}
	for i := range g.now + 1 {
		if c == right || t.follows.has(i) {
			t.rank = max(t.rank, g.terms[i].rank+1)
		}
	}
	for i := range g.now + 1 {
		if g.terms[i].rank >= t.rank {
			g.terms[i].rank++
		}
	}
	g.now++
	g.terms[g.now] = t
	if g.own |= only(g.now); !half {
		g.own = 0
	}
	return &g.terms[g.now]
}

// upTo returns a term and those that it follows.
func (g *lineage) upTo(t uint8) set { return only(t) | g.terms[t].follows }

// unordered reports whether no record shows which of two terms came first.
func (g *lineage) unordered(a, b uint8) bool { return !g.upTo(a).has(b) && !g.upTo(b).has(a) }

// clocks returns those that would number a new term differently.
func (g *lineage) clocks(known set) []clock {
	probe := *g
	if probe.begin(known, slow, true).rank == probe.now {
		return []clock{right}
	}
	return []clock{right, slow}
}

func (c clock) String() string {
	if c == slow {
		return ", numbered below one that it does not know of"
	}
	return ""
}
