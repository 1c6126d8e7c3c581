package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A round of polls for tens of thousands of names takes minutes of a slow link. So a node also asks which names
// have lately been listed, which costs the same however many are off.
const (
	mostArrivals = 8 * mostPolled
	// So many are kept while anyone follows them. To read more would take longer than a round of polls.
	mostFollowed = 8 * mostArrivals
	// After this many questions in vain, the next nearest landmark is followed.
	followTries = 2
)

// arrivals are the last nodes that a book has seen listed.
type arrivals struct {
	ids   []wire.ID
	count uint64 // of all that there have been

	followedUntil time.Duration

	// A node has a line from each of its anchors, so it is not noted again if it is among the last so many.
	// That ends before it can have been struck off and come back.
	fresh      int
	freshUntil time.Duration
}

func (a *arrivals) note(now time.Duration, ids []wire.ID) {
	if now >= a.freshUntil {
		a.fresh, a.freshUntil = 0, now+rollGap
	}
	most := mostArrivals
	if now < a.followedUntil {
		most = mostFollowed
	}
	for _, id := range ids {
		if !slices.Contains(a.ids[len(a.ids)-a.fresh:], id) {
			a.ids, a.count = append(a.ids[max(0, len(a.ids)+1-most):], id), a.count+1
			a.fresh = min(a.fresh+1, mostPolled/4)
		}
	}
}

func (b *book) noteArrivals(now time.Duration, lines []line) {
	var ids []wire.ID
	for _, l := range lines {
		if l.listing().present() && b.group.has(l.id()) {
			ids = append(ids, l.id())
		}
	}
	b.clerk.answerStanding(now, ids)
	if b.clerk.arrivals.note(now, ids); b.group.depth > 0 {
		b.agent.arrivals.note(now, ids)
	}
}

// hearAskArrivals answers with those after the so many that the asker has heard. That count may be of another book.
func (c *clerk) hearAskArrivals(now time.Duration, from relay.Address, m message) {
	a, heard := &c.arrivals, m.number
	if m.depth() < c.group.depth {
		a, c.agent.followUntil = &c.agent.arrivals, now+askerMemory
		c.dueAt = min(c.dueAt, max(now, c.agent.followAt))
	}
	a.followedUntil = now + askerMemory
	ids := a.ids[max(0, len(a.ids)-mostArrivals):]
	if unheard := a.count - heard; unheard <= uint64(len(a.ids)) {
		ids = a.ids[len(a.ids)-int(unheard):]
	}
	if n := min(len(ids), mostPolled); n > 0 {
		c.sendListed(now, from, a.count-uint64(len(ids)-n), ids[:n])
	}
}

// A follower reads the arrivals of one landmark.
type follower struct {
	landmark   wire.ID
	unanswered int
	heard      uint64  // of its arrivals
	last       wire.ID // of those
	behind     bool    // it has missed some, so the rest are old news
}

// choose reports whether it has turned to another of those landmarks.
func (f *follower) choose(near []wire.ID) bool {
	i := slices.Index(near, f.landmark)
	if i >= 0 && (f.unanswered < followTries || len(near) == 1) {
		return false
	}
	f.landmark, f.unanswered, f.heard = near[(i+1)%len(near)], 0, 0
	return true
}

// question asks for the last one again. So there is always an answer, and that shows whether the book is still the same.
func (f *follower) question() message {
	f.unanswered++
	return message{verb: verbArrivals, number: max(f.heard, 1) - 1}
}

// known is how many of some arrivals have been heard before, or 0 if there is a gap before them.
func (f *follower) known(count uint64, ids []wire.ID) uint64 {
	if n := f.heard - (count - uint64(len(ids))); n > 0 && n <= uint64(len(ids)) && ids[n-1] == f.last {
		return n
	}
	return 0
}

// news returns the arrivals that follow those which were heard. From a gap until the last they are not fresh.
func (f *follower) news(count uint64, ids []wire.ID) (_ []wire.ID, fresh bool) {
	known := f.known(count, ids)
	f.behind = f.behind || known == 0
	if f.unanswered, f.heard, f.last = 0, count, ids[len(ids)-1]; !f.behind {
		return ids[known:], true
	}
	f.behind = len(ids) == mostPolled
	return ids, false
}

// follow asks one group, and returns when to ask the next.
func (a *agent) follow(now time.Duration) time.Duration {
	if now >= a.followUntil || a.inStub() { // a coast's arrivals would fill the gate
		return wire.Never
	}
	if now < a.followAt {
		return a.followAt
	}
	a.turn, a.followAt = (a.turn+1)%len(a.followers), now+(pollGap+a.slowness(now))/time.Duration(len(a.followers))
	f, g := &a.followers[a.turn], group{a.group.depth, a.turn}
	if holders := a.holders(g); g != a.group && len(holders) > 0 {
		f.choose(holders)
		a.ask(now, f.landmark, f.question().at(g.depth))
	}
	return a.followAt
}

// hearArrivals passes a gap on to its own followers, as a leap in the count.
func (a *agent) hearArrivals(now time.Duration, holder wire.ID, count uint64, ids []wire.ID) {
	g := a.group.depth.ofLandmark(holder)
	if g == a.group || a.followers[g.bits].landmark != holder || len(ids) == 0 {
		return
	}
	if len(ids) == mostPolled { // there are more, and most likely in the other groups too
		a.followAt = now
	}
	a.followAt = max(a.followAt, now+a.airtime(holder, len(ids)*wire.IDSize*pollShare))
	a.dueAt = min(a.dueAt, a.followAt)
	f := &a.followers[g.bits]
	ids, fresh := f.news(count, ids)
	a.arrivals.note(now, slices.DeleteFunc(slices.Clone(ids), func(id wire.ID) bool { return !g.has(id) }))
	if !fresh {
		a.arrivals.count += 2 * mostFollowed
	}
}
