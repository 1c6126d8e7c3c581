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
