package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

// A letter to a role stays with the member that it has left for. So it leaves only for one that has just said that it can store it.
// Up to v0.7 a member says so even while its disk hangs, so one that is late with a verdict takes no more.

// fitness is what a queue knows of that. Other mail has nowhere else to go, and does not heed it.
type fitness struct {
	cramped   bool // by its last answer
	space     letter.Space
	owedSince time.Duration // since when a letter has been with it in full, and no verdict has come, or 0
}

func (m *message) leftInFull() bool { return m.left && m.sentOnce == letter.Count(m.size) }

// sent is for a letter of which a piece leaves for the first time.
func (f *fitness) sent(now time.Duration, m *message) {
	if m.leftInFull() {
		f.owedSince = cmp.Or(f.owedSince, now)
	}
}

// decided is for a letter that has a verdict, and is still in its chain.
func (f *fitness) decided(now time.Duration, m *message) {
	if f.owedSince = 0; m.after != nil && m.after.leftInFull() {
		f.owedSince = now
	}
}

// owesVerdict reports whether the destination is late with one.
func (q *queue) owesVerdict(now time.Duration) bool {
	if since := q.fitness.owedSince; since == 0 || now < since+memberPatience+2*q.path.Timeout() {
		return false
	}
	for m := q.cancelled.first; m != nil; m = m.after {
		if m.left {
			return true
		}
	}
	return q.open.first != nil && q.open.first.left
}

// A want is what a letter needs of a member.
type want struct {
	size   int
	urgent bool
}

// hasRoomFor goes by the destination's last answer.
func (q *queue) hasRoomFor(w want) bool {
	return !q.full && (!q.fitness.cramped || q.fitness.space.Fits(w.size, w.urgent))
}

// hesitates reports whether a letter would wait for the destination, which has not said that it lacks room.
func (q *queue) hesitates(now time.Duration) bool {
	return q.path.Silent() || q.claimant.waits() || q.owesVerdict(now) || !q.o.history.mayName(&message{to: q.to}) || q.o.roles.bars(q.to.name)
}

// takes reports whether nothing speaks against handing the destination such a letter. A nil queue has heard nothing.
func (q *queue) takes(now time.Duration, w want) bool {
	return q == nil || q.hasRoomFor(w) && !q.hesitates(now)
}
