package directory

import (
	"cmp"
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

// An UrgentRoster can ask to go ahead. The newest that does has every other poll, however many rosters there are.
type UrgentRoster interface {
	Roster
	Urgent() bool
}

// watched is a roster with its rounds of polls.
type watched struct {
	Roster
	urgency        int     // 0, or higher for each newer urgent one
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
	rounds         int
	urgencies      int  // given out so far
	byTurn         bool // the next poll is for the first roster, and not the most urgent

	follower
	followAt time.Duration
}

func (w *watch) add(now time.Duration, r Roster) {
	i := slices.IndexFunc(w.rosters, func(x *watched) bool { return x.Roster == r })
	if i < 0 {
		i, w.rosters, w.followAt = 0, slices.Insert(w.rosters, 0, &watched{Roster: r}), now
		if u, ok := r.(UrgentRoster); ok && u.Urgent() {
			w.urgencies++
			w.rosters[i].urgency = w.urgencies
		}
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
	next, chosen := w.followAt, -1
	for i, r := range w.rosters {
		if r.wanted = r.wanted || now >= r.beganAt+pollAgainAfter; w.stubPollDue(now, r) {
			r.miss = 1
		}
		if !r.wanted && !r.running && r.miss <= missChance {
			continue
		}
		at := max(r.dueAt, w.pollAt)
		if next = min(next, at); at <= now && (chosen < 0 || !w.byTurn && r.urgency > w.rosters[chosen].urgency) {
			chosen = i
		}
	}
	if chosen < 0 {
		w.dueAt = next
		return
	}
	r := w.rosters[chosen]
	w.rosters, w.byTurn = append(slices.Delete(w.rosters, chosen, chosen+1), r), !w.byTurn
	w.pollRoster(now, r)
}

// follow lists the nodes that need no landmark, and asks for arrivals.
func (w *watch) follow(now time.Duration) {
	near := w.anchoring.asksInTurn()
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
	if w.choose(near) {
		w.pollAfresh()
	}
	w.anchoring.ask(now, w.landmark, w.question())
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
	w.pollWatched(now, ids, r.first)
}

// pollWatched takes sorted IDs. It asks holders, so that each poll has one answer. A stub's landmark rations what goes on
// to an exit, so only later rounds keep to that pace.
func (w *watch) pollWatched(now time.Duration, ids []wire.ID, first bool) {
	for at := now; len(ids) > 0 && w.landmark != 0; {
		some := nextPolled(&ids, w.grouping.depth)
		holder, m := w.landmark, pollOf(some, wantsAnswer)
		if g := w.groupOf(some[0]); !g.heldBy(holder) && !w.inStub() { // there the landmark pools them
			holder = cmp.Or(w.inTurn(w.anchoring.allHolders(g), w.rounds), holder)
		}
		if bytes := len(m.body) + 2*pollOverhead; first {
			at += w.airtime(holder, bytes*pollShare)
		} else {
			at += w.pollTime(holder, bytes)
		}
		w.sent, w.pollAt = w.sent+1, at
		w.anchoring.ask(now, holder, m)
	}
}

func (w *watch) beginRound(now time.Duration, r *watched) bool {
	sent, answered := w.sent-r.sent, w.answered-r.answered
	if r.miss *= max(leastLoss, float64(sent-answered)/float64(max(sent, 1))); r.wanted {
		r.miss = 1
	}
	r.running, r.first, r.wanted = r.miss > missChance, r.wanted, false
	w.rounds++
	r.from, r.beganAt, r.sent, r.answered = 0, now, w.sent, w.answered
	return r.running
}

// hearListed takes the answer to a poll, or the arrivals up to the so many that it counts.
func (w *watch) hearListed(now time.Duration, landmark wire.ID, count uint64, ids []wire.ID) {
	w.pollAt = max(w.pollAt, now) + w.airtime(landmark, len(ids)*wire.IDSize*pollShare/2) // they take a third of the way back at most
	switch {
	case len(w.rosters) == 0:
	case count == 0 || len(ids) == 0:
		w.answered++
	case landmark != w.landmark:
		return
	default:
		if w.dueAt = now; len(ids) == mostPolled {
			w.followAt = min(w.followAt, now+w.airtime(landmark, mostBody*pollShare))
		}
		gap, fresh := w.known(count, ids) == 0, false
		if ids, fresh = w.news(count, ids); !fresh { // they may have gone again
			if gap || !w.behind { // a stream of arrivals can keep it behind for minutes
				w.pollAfresh()
			}
			slices.Sort(ids)
			w.pollWatched(now, slices.DeleteFunc(ids, w.ignores), false)
			return
		}
	}
	for _, id := range ids {
		w.list(now, id)
	}
}
