package rival

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Voltmesh's packets as UDP payloads: the means that were measured in the simulator.
const (
	pieceSize       = 808 // the most of a body in one packet
	pieceOverhead   = 148
	certificateSize = 137 // in each piece until its destination has been heard from
	receiptSize     = 139
	ackSize         = 30
)

const (
	// shortPieces is the length of a message that counts as short in a queue.
	shortPieces = 2
	// tracedRows is about how many paths are compared with the least delay.
	tracedRows = 4096
)

// post is the two ends of every message: pieces, order, receipts and deadlines.
type post struct {
	letters []letter // one for each row
	pairs   map[[2]int]pair
	pending []int // rows, which include all that are open
	open    int
	traced  []trace
	scratch []byte
}

type letter struct {
	missing       int // pieces
	hops          int
	next          int  // the same pair's next row, or 0
	first         bool // the pair's earlier letters have all been read or have expired
	read, settled bool
}

// A pair is what a sender knows of a destination.
type pair struct {
	sent, heard bool
	last        int // row
}

type trace struct {
	row         int
	left, delay time.Duration
}

func newPost(s *scenario.Scenario) post {
	return post{letters: make([]letter, len(s.Traffic)), pairs: map[[2]int]pair{}}
}

func idOf(row int) history.ID { return history.ID(row + 1) }

func (r *run) offer(row int) {
	m, offer := r.s.Traffic[row], history.Offer{Row: row, At: r.now, Answered: r.now, Answer: history.Skipped}
	if !r.timeline.Nodes[m.From].UpAt(r.now) {
		r.history.Offers = append(r.history.Offers, offer)
		return
	}
	offer.Answer, offer.ID, offer.Copies = history.Accepted, idOf(row), 1
	r.history.Offers, r.pending, r.open = append(r.history.Offers, offer), append(r.pending, row), r.open+1

	pieces, pair := max(1, (m.Bytes+pieceSize-1)/pieceSize), r.pairs[[2]int{m.From, m.To}]
	r.letters[row] = letter{missing: pieces, first: !pair.sent || r.letters[pair.last].passed()}
	if pair.sent {
		r.letters[pair.last].next = row
	}
	pair.sent, pair.last = true, row
	r.pairs[[2]int{m.From, m.To}] = pair
	for i := range pieces {
		p := &packet{row: row, from: m.From, to: m.To, size: pieceOverhead + min(pieceSize, m.Bytes-i*pieceSize), lane: firstPieces}
		if !pair.heard {
			p.size += certificateSize
		}
		if i >= shortPieces {
			p.lane = laterPieces
		}
		r.send(p)
	}
}

func (r *run) send(p *packet) {
	if p.at = p.from; p.at == p.to {
		r.arrive(p)
	} else {
		r.route(p)
	}
}

func (r *run) arrive(p *packet) {
	l := &r.letters[p.row]
	ends := [2]int{p.to, p.from}
	if pair := r.pairs[ends]; !pair.heard {
		pair.heard = true
		r.pairs[ends] = pair
	}
	if p.lane == receipts {
		r.settle(p.row)
		return
	}
	if p.row%(1+len(r.letters)/tracedRows) == 0 {
		r.traced = append(r.traced, trace{p.row, p.left, p.delay})
	}
	l.missing, l.hops = l.missing-1, p.hops
	r.release(p.row)
}

// passed reports whether a letter no longer holds up the next.
func (l *letter) passed() bool { return l.first && (l.read || l.settled) }

// release gives the destination's client a letter if that is whole and its turn has come, and then those behind it.
func (r *run) release(row int) {
	for {
		m, l := r.s.Traffic[row], &r.letters[row]
		if l.first && l.missing == 0 && !l.passed() {
			l.read, r.scratch = true, r.s.AppendBody(r.scratch[:0], row)
			r.history.Reads = append(r.history.Reads, history.Read{
				Node: m.To, At: r.now, ID: idOf(row), From: m.From, Hops: l.hops, Bytes: m.Bytes, Digest: history.Digest(r.scratch)})
			r.send(&packet{row: row, from: m.To, to: m.From, size: receiptSize, lane: receipts})
		}
		if !l.passed() || l.next == 0 || r.letters[l.next].first {
			return
		}
		row = l.next
		r.letters[row].first = true
	}
}

// settle tells a sender's client what became of a letter, on its receipt or at its deadline.
func (r *run) settle(row int) {
	l, state := &r.letters[row], history.Expired
	if l.settled {
		return
	}
	if l.read {
		state = history.Delivered
	}
	l.settled, r.open = true, r.open-1
	r.history.Outcomes = append(r.history.Outcomes, history.Outcome{Node: r.s.Traffic[row].From, At: r.now, ID: idOf(row), State: state})
	r.release(row)
}

func (r *run) expire() {
	r.pending = slices.DeleteFunc(r.pending, func(row int) bool {
		if m := r.s.Traffic[row]; r.now >= m.At+m.Deadline {
			r.settle(row)
		}
		return r.letters[row].settled
	})
}
