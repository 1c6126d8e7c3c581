package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A look-up's first question mostly takes under 50 ms. If it is not answered soon, it has met a dead link or gone to
// a dead node, and the other near landmarks are asked in turn. These hedges leave the look-up's slow repeats as they are.
const (
	hedgeSlack = 40 * time.Millisecond // about a link's resend
	hedgeHops  = 4                     // each of which may lag
	// When all answers are late, more questions would not help.
	hedgeBurst = 8
	hedgeGap   = 500 * time.Millisecond
)

// hedgeSoon follows a question to that node or landmark.
func (l *lookups) hedgeSoon(now time.Duration, q *lookup, asked wire.ID) {
	way := l.anchoring.reach
	if asked.Landmark() {
		way = l.distance(asked)
	}
	if q.unanswered = append(q.unanswered[max(0, len(q.unanswered)-hedgeBurst):], asked); !l.crowded(asked) {
		l.timed.Set(q, min(q.nextAt, now+way.Travel()+hedgeSlack+hedgeHops*l.relay.Links.Lag(now)))
	}
}

// hedgeNow is for a node whose field has receded. A small field is repaired only once a packet needs it, so a question that
// has just followed this one has most likely found where it is broken.
func (l *lookups) hedgeNow(now time.Duration, id wire.ID) {
	if q := l.open[id]; q != nil && q.place == nil && now < q.nextAt && slices.Equal(q.unanswered, []wire.ID{id}) {
		l.timed.Set(q, now)
	}
}

func (l *lookups) hedge(now time.Duration, q *lookup) {
	l.timed.Set(q, q.nextAt)
	others := slices.DeleteFunc(l.askable(q.id), func(id wire.ID) bool { return slices.Contains(q.unanswered, id) || l.crowded(id) })
	if q.unanswered != nil && len(others) > 0 && l.hedges.Take(now, 1, hedgeBurst, hedgeGap) == 0 {
		l.sendQuestion(now, relay.Address{ID: others[0]}, q.id, uint64(wire.Bit(q.doubt, wantsNews)|wire.Bit(!l.user.Knows(q.id), introduces))|absence)
		l.hedgeSoon(now, q, others[0])
	}
}
