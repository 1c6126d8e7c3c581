package directory

import (
	"cmp"
	"container/list"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A node may have mail for any number of names that are off, so its questions are rationed. One that finds its name
// present is refunded. A ration is thus a window for names that are up, and a small share of the way for the rest.
const (
	rationBurst = 128 // tokens
	tokenBytes  = 100 // about a question
	doubtTokens = 4   // it also brings a record back, and lets its user try the old address again
	rationShare = 16  // each ration is this part of the way's rate

	// Polls wait this long, since a line of names that are up soon ends by itself.
	firstPollWait = 500 * time.Millisecond

	// A name that was not found by this many questions, which take most of an hour, may be mistyped. Many such are left to polls.
	mistypedAfter  = 360
	mistypedTokens = 8
)

// Each class of look-ups has a ration of its own, so that none waits for the names of another.
type class int

const (
	hurriedClass class = iota // a user waits for it; the newest goes first
	likelyClass               // there is a sign that its name is up
	otherClass
	classes
)

type ration struct {
	tokens relay.Bucket
	line   list.List // of *lookup
	dueAt  time.Duration
}

// A claim is a look-up's part in the rations.
type claim struct {
	class class
	place *list.Element // nil unless it is in line
	paid  time.Duration // of the bucket, for its last question
}

// Waiting reports whether a node's look-up stands in line, behind those of other names that have not answered.
func (l *lookups) Waiting(id wire.ID) bool {
	q := l.open[id]
	return q != nil && q.place != nil
}

// Hurry puts the next few questions of an open look-up ahead of the others, and ends its wait for the next.
func (l *lookups) Hurry(now time.Duration, id wire.ID) {
	if q := l.open[id]; q != nil {
		if q.hurried = patientLookups; q.place != nil || !q.resting && now >= q.askedAt+firstLookWait {
			l.claim(now, q)
		}
	}
}

// claim asks a look-up's next question, or puts it in line.
func (l *lookups) claim(now time.Duration, q *lookup) {
	l.unschedule(q)
	switch q.class, q.paid = otherClass, 0; {
	case q.hurried > 0:
		q.class = hurriedClass
	case q.listed || l.inReach(q.id) || l.relay.Links.Find(q.id) != nil:
		q.class = likelyClass
	}
	r := &l.rations[q.class]
	if q.class == hurriedClass {
		q.place = r.line.PushFront(q)
	} else {
		q.place = r.line.PushBack(q)
	}
	if r.line.Front() == q.place {
		l.serveLine(now, r)
	}
	if q.place != nil && !q.polled && l.pollAt == 0 {
		l.pollAt = now + firstPollWait
	}
}

// serveLine asks the questions that a ration allows.
func (l *lookups) serveLine(now time.Duration, r *ration) {
	gap := time.Duration(0) // a question that has nowhere to go is free
	for _, landmark := range l.anchoring.nearLandmarks() {
		gap = max(gap, l.airtime(landmark, tokenBytes*rationShare))
	}
	for r.line.Len() > 0 {
		q, tokens := r.line.Front().Value.(*lookup), 1
		if q.expires <= now {
			l.close(q)
			continue
		}
		if q.doubt {
			tokens = doubtTokens
		} else if q.asked >= mistypedAfter && q.class == otherClass {
			tokens = mistypedTokens
		}
		r.tokens = min(r.tokens, relay.Bucket(now+rationBurst*gap)) // the way may have been thinner
		if wait := r.tokens.Take(now, tokens, rationBurst, gap); wait > 0 {
			r.dueAt = now + wait
			return
		}
		l.unschedule(q)
		q.paid = time.Duration(tokens) * gap
		l.ask(now, q)
	}
}

func (l *lookups) refund(now time.Duration, q *lookup) {
	r := &l.rations[q.class]
	r.tokens, r.dueAt, q.paid = r.tokens-relay.Bucket(q.paid), now, 0
}

// While look-ups stand in line, all that are open are a roster. Those that it lists go first.
type inLine struct {
	*lookups
	ids []wire.ID // sorted, as of the last round's start
}

func (l *lookups) watchLine(now time.Duration) {
	switch {
	case l.rations[hurriedClass].line.Len()+l.rations[otherClass].line.Len() == 0:
		l.watch.remove(l.inLine)
		l.inLine, l.pollAt = nil, 0
	case l.pollAt != 0 && l.pollAt <= now:
		l.inLine, l.pollAt = cmp.Or(l.inLine, &inLine{lookups: l}), 0
		l.watch.add(now, l.inLine)
	}
}

// Next takes the names for absent that the last round has not listed.
func (r *inLine) Next(from wire.ID) (wire.ID, bool) {
	if from == 0 {
		r.ids = slices.Sorted(maps.Keys(r.open))
		for _, q := range r.open {
			q.absent = q.absent || q.polled && r.watch.answered > 0
		}
	}
	i, _ := slices.BinarySearch(r.ids, from)
	for _, id := range r.ids[i:] {
		if q := r.open[id]; q != nil && !q.listed {
			return id, true
		}
	}
	return 0, false
}

func (r *inLine) SetListed(now time.Duration, id wire.ID, listed bool) {
	switch q := r.open[id]; {
	case q == nil || q.listed:
	case !listed:
		q.polled = true
	default:
		if q.listed, q.absent, q.polled, q.hurried = true, false, false, 0; !q.resting {
			r.schedule(q, now)
		}
	}
}

// Listed has nothing to add, since each look-up has its own hint.
func (*inLine) Listed(wire.ID) bool { return false }
