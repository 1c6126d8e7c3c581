package mail

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// Limits on the gaps of one stream.
const (
	easyGaps   = 32 // over this, gaps that the sender has settled are forgotten
	aheadGaps  = 48 // over this, no gap is added beyond next
	maxGaps    = 64 // over this, none is added; this many fit a receipt
	storedGaps = 1024
)

// A verdict is what a destination knows of one number of a stream.
type verdict uint8

const (
	undecided verdict = iota
	taken             // it entered the inbox
	refused           // it did not, in the history that the destination knows, and never will
	forgotten
)

// progress is a destination's record of one stream. A number below next was taken unless it is in a gap.
// Gaps may also lie beyond next, and next is never in one.
type progress struct {
	floor uint64 // numbers below it are forgotten
	next  uint64
	gaps  []span
}

func (p *progress) append(b []byte) []byte {
	return appendSpans(binary.AppendUvarint(binary.AppendUvarint(b, p.floor), p.next), p.gaps)
}

func readProgress(r *wire.Reader, gaps int) progress {
	return progress{readNumber(r), readNumber(r), readSpans(r, gaps)}
}

func (p *progress) verdict(n uint64) verdict {
	switch {
	case n < p.floor:
		return forgotten
	case covers(p.gaps, n):
		return refused
	case n < p.next:
		return taken
	}
	return undecided
}

// end is above every number that has a verdict.
func (p *progress) end() uint64 {
	if len(p.gaps) == 0 {
		return p.next
	}
	return max(p.next, p.gaps[len(p.gaps)-1].to)
}

// refuse promises never to take the undecided numbers of s. It fails if there is no room for another gap.
func (p *progress) refuse(s span) bool {
	if s.from = max(s.from, p.next); s.from >= s.to {
		return true
	}
	if len(p.gaps) >= maxGaps || s.from > p.next && len(p.gaps) >= aheadGaps {
		return false
	}
	p.gaps = joinSpans(append(p.gaps, s))
	p.skipGaps()
	return true
}

// take records that the undecided number n enters the inbox, and so that no undecided number below it ever will.
func (p *progress) take(n uint64) bool {
	if !p.refuse(span{p.next, n}) {
		return false
	}
	p.next = n + 1
	p.skipGaps()
	return true
}

func (p *progress) skipGaps() {
	for _, g := range p.gaps {
		if g.has(p.next) {
			p.next = g.to
		}
	}
}

// prune makes room, by forgetting old gaps that lie below what the sender has durably settled.
func (p *progress) prune(settled uint64) {
	for len(p.gaps) > easyGaps && p.gaps[0].to <= min(settled, p.next) {
		p.floor, p.gaps = max(p.floor, p.gaps[0].to), p.gaps[1:]
	}
}

// brief is a copy with no more gaps than fit a receipt. It says nothing of what it leaves out.
func (p *progress) brief() progress {
	if len(p.gaps) <= maxGaps {
		return progress{p.floor, p.next, slices.Clone(p.gaps)}
	}
	return progress{p.floor, min(p.next, p.gaps[maxGaps].from), slices.Clone(p.gaps[:maxGaps])}
}

// merge joins two records of a stream. A number that either took is taken, unless it is in a firm gap.
func (p *progress) merge(q *progress, firm ...span) progress {
	m := progress{floor: max(p.floor, q.floor), next: max(p.next, q.next)}
	edges := appendEdges([]uint64{m.floor, p.next, q.next}, slices.Concat(p.gaps, q.gaps)...)
	m.gaps = unite(firm, pick(edges, func(n uint64) bool {
		a, b := p.verdict(n), q.verdict(n)
		return n >= m.floor && a != taken && b != taken && (a == refused || b == refused)
	}))
	m.skipGaps()
	for len(m.gaps) > storedGaps-maxGaps {
		m.floor, m.gaps = max(m.floor, m.gaps[0].to), m.gaps[1:]
		m.next = max(m.next, m.floor)
	}
	return m
}
