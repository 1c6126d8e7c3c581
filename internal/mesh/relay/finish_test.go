package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// One sender always has pieces waiting, and says of each that it is the last of a very old letter.
func TestALetterThatNeverEndsStarvesNoOther(t *testing.T) {
	const liar, honest, pieces = wire.ID(2), 3, 10
	var q queue
	now, order := time.Duration(0), uint64(0)
	push := func(from wire.ID, progress Progress) {
		order++
		q.push(&Packet{Kind: Body, From: from, Payload: make([]byte, 800), Progress: progress, bodyLane: backlogLane, since: now, order: order, came: order})
	}
	endless := Progress{Left: 1, UnderWay: 18 * time.Hour}
	push(liar, endless)
	push(liar, endless)
	for i := range wire.ID(honest) {
		push(4+2*i, Progress{Left: pieces})
	}
	left := honest * pieces
	for range 2 * seniorEvery * honest * pieces {
		now += time.Second
		q.lanes[backlogLane].promote(now)
		p := q.pop(nil)
		if q.served(p); p.From == liar {
			push(liar, endless)
		} else if left--; p.Progress.Left > 1 {
			push(p.From, Progress{Left: p.Progress.Left - 1})
		}
	}
	if left > 0 {
		t.Errorf("%d of %d pieces of other letters have not crossed", left, honest*pieces)
	}
}

func TestALetterOfTwoPiecesKeepsItsTurnAmongOlderOnes(t *testing.T) {
	r, _ := testRelay()
	r.ports[0].limit.Load = 9
	piece := func(from wire.ID, underWay time.Duration) {
		r.enqueue(0, 0, &Packet{From: from, Payload: make([]byte, 800), Old: true, Progress: Progress{2, underWay}})
	}
	for range 50 {
		piece(2, time.Minute)
	}
	r.dequeue(0, 0, nil)
	piece(4, 0)
	if a, b := r.dequeue(0, 0, nil), r.dequeue(0, 0, nil); a.From != 4 && b.From != 4 {
		t.Error("it waits for more than one piece of the other sender")
	}
}
