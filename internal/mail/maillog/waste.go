package maillog

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// This file says how large a log may grow. A round of trims copies all that is live again, so a larger log costs the
// links less. A smaller one is fetched sooner by a catch-up, and has fewer batches to index. journal/packed-history.md
// has the measurements.
const (
	slack = 64 << 10
	// A busy log may have this much waste for each brief, which is about what carrying one costs beside new mail.
	wasteForBrief = 64
	// A quiet log may have waste of this part of its briefs' size, or leastTidy.
	tidyShare = 3
	leastTidy = 384 << 10
	// So may a busy one, while such trims and the copies of its mail together take no longer than this. One then fills
	// several batches if it must, to keep up.
	unnoticed  = 100 * time.Millisecond
	mostAtOnce = 4
	// A batch takes 140 bytes of memory, however small it is. A log may have so many, and one more for so many live bytes.
	spareBatches = 12 << 10
	liveForBatch = 2048
	// Bodies are not charged for memory, so the budget bounds those further batches too. It has one for so many bytes.
	budgetForBatch = 2048
)

// A bulk is the size of a log, and of what is live in it.
type bulk struct {
	bytes, batches int
	records        int // see User.Live
	local          int // of those
	localWaste     int
	briefs         batch.Tally
}

// earning is the live bytes that entitle the log to waste.
func (b bulk) earning() int { return b.records - b.local + b.localWaste }

// wasteForLocal is the waste that so many local bytes entitle the log to. Friends hold the waste, and a catch-up fetches it,
// but neither has those bytes. So it is only enough that a round of trims does not write them again for too little,
// and less if friends are short of room.
func wasteForLocal(local int, roomAtAFriend func(int) bool) int {
	const most, least = 8, 128
	waste := local / most
	for waste > local/least && !roomAtAFriend(most*waste) {
		waste /= 2
	}
	return waste
}

func (b bulk) live() int { return b.records + int(b.briefs.Bytes) }

func (b bulk) allowed() int {
	return b.live() + b.earning() + wasteForBrief*int(b.briefs.Count) + slack
}

func (b bulk) wasteful() bool { return b.bytes > b.allowed() }

// fragmented reports whether the index of its batches takes too much memory. That cannot wait for a friend.
func (b bulk) fragmented(budget int64) bool {
	further := b.live() / liveForBatch
	if budget != 0 {
		further = int(min(int64(further), budget/budgetForBatch))
	}
	packed := 2 * (b.live() / batch.FullSize) // a round of trims may leave so many, and must gain something
	return b.batches > max(spareBatches+further, packed+spareBatches/2)
}

// cramped is wasteful for a log with little room, on its own disk or at its friends.
func (b bulk) cramped() bool { return b.bytes > b.live()+(b.earning()+int(b.briefs.Bytes))/8+slack/4 }

// untidy is wasteful for a log that is quiet.
func (b bulk) untidy() bool { return b.excess() > 0 }

func (b bulk) excess() int {
	return b.bytes - b.live() - b.earning() - max(int(b.briefs.Bytes)/tidyShare, leastTidy)
}

// A lull is the time since the last record that was no trim. A log is quiet once that is as long as a trim takes, so mail
// waits for such a trim about as long as it had left the links idle, at most.
type lull struct {
	after mark.Mark
	since time.Duration

	trimBegan, trimTook time.Duration // of a full one, or 0
	batches             int           // that it filled; trimTook is for each
}

func (q *lull) trimmed(now time.Duration, batches int) {
	if q.trimBegan, q.batches = 0, batches; batches > 0 {
		q.trimBegan = now
	}
}

func (q *lull) kept(now time.Duration) {
	if q.trimBegan != 0 {
		q.trimTook = max((now-q.trimBegan)/time.Duration(q.batches), time.Millisecond)
	}
}

// fit is how many batches a trim can copy in that time, going by the last.
func (q *lull) fit(d time.Duration) int {
	return int(min(d/cmp.Or(q.trimTook, wire.Never), mostAtOnce))
}

// quietAt goes by the links if the last trim took longer than they explain, as it may have waited for a friend's return.
func (q *lull) quietAt(trimTime time.Duration) time.Duration {
	return q.since + min(cmp.Or(q.trimTook, wire.Never), trimTime)
}
