package directory

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A user can wait for any number of nodes with no look-up for each. They are polled until every one has most likely had
// an answer. From then on the node only follows a landmark's arrivals, which costs the same however many it waits for.
// It polls again if it has missed some of those.
const (
	followGap = 8 * time.Second
	// After this many questions in vain, the next nearest landmark is followed.
	followTries = 2
	// Rounds of polls end once the chance that a node's answers were all lost is this low. Each round is taken to lose
	// leastLoss of them, as an answer does not say which poll it is for.
	missChance = 0.0002
	leastLoss  = 0.01
	// This mends whatever has been missed all the same.
	pollAgainAfter = time.Hour
)

// A Roster is a set of nodes that a user waits for, and stores itself. Its methods must not call the Directory.
type Roster interface {
	// Next returns the lowest ID from that one on.
	Next(from wire.ID) (id wire.ID, ok bool)
	// SetListed gives a hint of whether a node is up, also for those that are not in the set.
	// Each is called unlisted as it is first polled, so one that is up has that state until the answer comes.
	SetListed(now time.Duration, id wire.ID, listed bool)
	// Listed returns the last hint. The look-up of a listed node waits for none of those that are off.
	Listed(id wire.ID) bool
}

// watched is a roster with its rounds of polls.
type watched struct {
	Roster
	wanted         bool    // rounds are to begin afresh
	miss           float64 // the chance that is left
	running, first bool
	from           wire.ID
	beganAt, dueAt time.Duration
	sent, answered int // those of the watch, as the round began
}

type watch struct {
	*view
	anchoring *anchoring

	rosters        []*watched // the next to send a poll is first
	sent, answered int        // polls
	pollAt, dueAt  time.Duration

	landmark   wire.ID
	unanswered int
	heard      uint64  // of its arrivals
	last       wire.ID // of those
	behind     bool    // it has missed some, so the rest are old news
	followAt   time.Duration
}

func (w *watch) add(now time.Duration, r Roster) {
	i := slices.IndexFunc(w.rosters, func(x *watched) bool { return x.Roster == r })
	if i < 0 {
		i, w.rosters, w.followAt = 0, slices.Insert(w.rosters, 0, &watched{Roster: r}), now
	}
	w.rosters[i].wanted, w.dueAt = true, now
}

func (w *watch) remove(r Roster) {
	w.rosters = slices.DeleteFunc(w.rosters, func(x *watched) bool { return x.Roster == r })
}

func (w *watch) due() time.Duration {
	if len(w.rosters) == 0 {
		return wire.Never
	}
	return w.dueAt
}

func (w *watch) lists(id wire.ID) bool {
	return slices.ContainsFunc(w.rosters, func(r *watched) bool { return r.Listed(id) })
}

func (w *watch) ignores(id wire.ID) bool {
	return !slices.ContainsFunc(w.rosters, func(r *watched) bool { next, ok := r.Next(id); return ok && next == id })
}

func (w *watch) list(now time.Duration, id wire.ID) {
	for _, r := range w.rosters {
		r.SetListed(now, id, true)
	}
}

func (w *watch) pollAfresh() {
	for _, r := range w.rosters {
		r.wanted = true
	}
}

// advance does one thing at a time, and is then due again. So users can act on its hints before the node rests.
func (w *watch) advance(now time.Duration) {
	if w.dueAt = now; w.followAt <= now {
		w.follow(now)
		return
	}
	next := w.followAt
	for i, r := range w.rosters {
		if r.wanted = r.wanted || now >= r.beganAt+pollAgainAfter; !r.wanted && !r.running && r.miss <= missChance {
			continue
		}
		if next = min(next, max(r.dueAt, w.pollAt)); next <= now {
			w.rosters = append(slices.Delete(w.rosters, i, i+1), r)
			w.pollRoster(now, r)
			return
		}
	}
	w.dueAt = next
}

// follow lists the nodes that need no landmark, and asks for arrivals.
func (w *watch) follow(now time.Duration) {
	near := w.anchoring.nearLandmarks()
	for id := range w.relay.Fields.Small() {
		w.list(now, id)
	}
	for l := range w.relay.Links.All() {
		if l.State().InCircuit() {
			w.list(now, l.Friend.Name.ID())
		}
	}
	if w.followAt = now + followGap; len(near) == 0 {
		w.landmark, w.followAt = 0, now+lookAgainWithin
		return
	}
	if i := slices.Index(near, w.landmark); i < 0 || w.unanswered >= followTries && len(near) > 1 {
		w.landmark, w.unanswered, w.heard = near[(i+1)%len(near)], 0, 0
		w.pollAfresh()
	}
	// It asks for the last one again. So there is always an answer, and that shows whether the book is still the same.
	w.unanswered++
	w.sendToWatched(now, message{verb: verbArrivals, number: max(w.heard, 1) - 1})
}

func (w *watch) sendToWatched(now time.Duration, m message) {
	packet := packetOf(relay.Address{ID: w.landmark}, m)
	packet.FromAnchors = w.anchoring.address()
	w.relay.Send(now, packet)
}

// pollRoster sends the next packet of a round, and begins one if that is needed.
func (w *watch) pollRoster(now time.Duration, r *watched) {
	if !r.running && !w.beginRound(now, r) {
		return
	}
	var ids []wire.ID
	for len(ids) < mostPolled {
		var id wire.ID
		if id, r.running = r.Next(r.from); !r.running {
			r.dueAt = now + pollGap + w.slowness(now)
			break
		}
		if r.first {
			r.SetListed(now, id, w.relay.Reaches(relay.Address{ID: id}))
		}
		ids, r.from = append(ids, id), id+1
	}
	w.pollWatched(now, ids)
}

// pollWatched takes sorted IDs.
func (w *watch) pollWatched(now time.Duration, ids []wire.ID) {
	last := uint64(0)
	var body []byte
	for _, id := range ids {
		body, last = binary.AppendUvarint(body, prefixOf(id)-last), prefixOf(id)
	}
	if body != nil && w.landmark != 0 {
		w.sent, w.pollAt = w.sent+1, now+w.airtime(w.landmark, (len(body)+2*pollOverhead)*pollShare)
		w.sendToWatched(now, message{verb: verbPoll, number: wantsAnswer, body: body})
	}
}

func (w *watch) beginRound(now time.Duration, r *watched) bool {
	sent, answered := w.sent-r.sent, w.answered-r.answered
	if r.miss *= max(leastLoss, float64(sent-answered)/float64(max(sent, 1))); r.wanted {
		r.miss = 1
	}
	r.running, r.first, r.wanted = r.miss > missChance, r.wanted, false
	r.from, r.beganAt, r.sent, r.answered = 0, now, w.sent, w.answered
	return r.running
}

// hearWatched takes the answer to a poll, or the arrivals up to the so many that it counts.
func (w *watch) hearWatched(now time.Duration, landmark wire.ID, count uint64, ids []wire.ID) {
	w.pollAt = max(w.pollAt, now) + w.airtime(landmark, len(ids)*wire.IDSize*pollShare/2) // they take a third of the way back at most
	switch {
	case landmark != w.landmark:
		return
	case count == 0 || len(ids) == 0:
		w.answered++
	default:
		if w.dueAt = now; len(ids) == mostPolled {
			w.followAt = min(w.followAt, now+w.airtime(landmark, mostBody*pollShare))
		}
		var fresh bool
		if ids, fresh = w.news(count, ids); !fresh { // they may have gone again
			slices.Sort(ids)
			w.pollWatched(now, slices.DeleteFunc(ids, w.ignores))
			return
		}
	}
	for _, id := range ids {
		w.list(now, id)
	}
}

// news returns the arrivals that follow those which were heard. After a gap they are not fresh, and rounds of polls follow the last.
func (w *watch) news(count uint64, ids []wire.ID) (_ []wire.ID, fresh bool) {
	known := w.heard - (count - uint64(len(ids)))
	w.behind = w.behind || known == 0 || known > uint64(len(ids)) || ids[known-1] != w.last
	if w.unanswered, w.heard, w.last = 0, count, ids[len(ids)-1]; !w.behind {
		return ids[known:], true
	}
	if w.behind = len(ids) == mostPolled; !w.behind {
		w.pollAfresh()
	}
	return ids, false
}
