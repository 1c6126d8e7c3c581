package directory

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A stub's landmark decides what its nodes' questions cost the gate. It asks an exit about a name once. One that is absent
// is left to polls from then on, and so is one that the ration has no room for. A question that finds its name present is
// refunded. So names that are off take small shares of the link, however many nodes wait for however many.
const (
	questionBytes = 250 // of an answer with a record
	// The ration holds this much of the link's time for each precedence, so no asker uses up what is left for those above it.
	precedenceBurst = 15 * time.Second
	// An asker is light while it waits for fewer other names than the first, and heavy from the second on.
	lightAsker, heavyAsker = 3, 12

	// Names that a poll has listed are asked for this many at a time, so that a fresh question waits for few of their answers.
	listedWindow = 16

	// A poll is followed by a pause in proportion to its length, which a new name must wait for.
	mostPolledAbroad = mostPolled / 4
	mostUnpolled     = 1 << 16
	mostConfirmed    = 4 // doublings of doubtedFor
	// A crowded node asks again only after minutes.
	absentMemory = 2 * time.Minute
)

// A precedence says whose question goes first.
type precedence uint8

const (
	heavy  precedence = iota
	modest            // it waits for a few other names, or a client has just written to this one
	light
)

// abroad is what an agent needs only in a stub.
type abroad struct {
	questions, window relay.Bucket
	unheard           unheard

	foremost  []wire.ID // to be polled first: the ration had no room for them, or their askers wait for few
	listed    []wire.ID // by a poll, and not yet asked for
	unpolled  []wire.ID // sorted prefixes, of this agent's names and of its nodes' polls
	next      wire.ID   // of those
	pollers   map[wire.ID]time.Duration
	roundAt   time.Duration
	restUntil time.Duration // after the last poll
}

func (a *agent) precedenceOf(asker wire.ID, flags uint64) precedence {
	waits := 0
	for _, q := range a.inquiries {
		waits += int(wire.Bit(q.asker == asker && !q.present(), 1))
	}
	switch {
	case waits < lightAsker:
		return light
	case waits < heavyAsker || flags&pressed != 0:
		return modest
	}
	return heavy
}

// inquireAbroad asks an exit if the ration allows, and otherwise takes the name for absent until a poll lists it.
func (a *agent) inquireAbroad(now time.Duration, id wire.ID, q *inquiry, asker wire.ID, flags uint64) {
	holder := a.holder(id, q.tries)
	if holder == 0 || now < q.nextAt || slices.Contains(a.listed, id) {
		return
	}
	q.asker = 0 // this name does not count
	q.asker, q.precedence = asker, a.precedenceOf(asker, flags)
	cost := a.airtime(a.world.Exit, questionBytes)
	burst := max(int(time.Duration(q.precedence+1)*precedenceBurst/cost), int(q.precedence)+1)
	paid := a.questions.Take(now, 1, burst, cost*stubPollShare) == 0
	if paid {
		q.paid += cost * stubPollShare
	}
	if paid || a.unheard.lists(id) { // it will most likely earn the refund
		if flags&onlyIfKnown != 0 {
			flags |= holdsUp
		}
		a.inquire(now, id, q, holder, flags&(wantsNews|holdsUp))
		return
	}
	if q.present() && now < q.heardAt+stubDoubtedFor {
		q.confirmed = mostConfirmed
		return
	}
	a.foremost, a.pollAt = append(a.foremost, id), now
	a.unheard.add(now, []wire.ID{id})
	a.dueAt = min(a.dueAt, now)
	a.settle(now, id, q, entry{spare: q.record()}, false)
}

// refund follows an answer. Only a name that is present earns it.
func (a *agent) refund(now time.Duration, q *inquiry, present bool) {
	if present {
		a.questions -= relay.Bucket(q.paid)
	}
	if q.paid = 0; q.listed && q.tries > 0 {
		if a.window -= relay.Bucket(a.listedGap()); len(a.listed) > 0 {
			a.dueAt = min(a.dueAt, now)
		}
	}
}

func (a *agent) listedGap() time.Duration { return a.airtime(a.world.Exit, 2*questionBytes) }

// hearListedAbroad lines up the names that are back, and passes the word to the nodes that poll.
func (a *agent) hearListedAbroad(now time.Duration, holder wire.ID, ids []wire.ID) {
	if a.inReach(holder) && !a.across(holder) { // two landmarks of a stub would pass it to and fro
		a.lineUp(now, a.world.Exit, ids)
		return
	}
	a.lineUp(now, holder, ids)
	if len(a.pollers) > 0 {
		a.unheard.list(ids)
	}
	for _, poller := range slices.Sorted(maps.Keys(a.pollers)) {
		if now >= a.pollers[poller] {
			delete(a.pollers, poller)
		} else if len(ids) > 0 {
			a.clerk.sendListed(now, relay.Address{ID: poller}, 0, ids)
		}
	}
}

func (a *agent) lineUp(now time.Duration, holder wire.ID, ids []wire.ID) {
	for _, id := range ids {
		if q := a.inquiries[id]; q != nil && q.answer != nil && !q.answer.present && !q.listed {
			q.listed, q.lister, q.search = true, holder, search{}
			a.listed = slices.Insert(a.listed, len(a.listed)*int(wire.Bit(q.precedence == heavy, 1)), id)
			a.pollAt, a.dueAt = now, min(a.dueAt, now)
		}
	}
}

// pool takes a node's poll into this agent's own.
func (a *agent) pool(now time.Duration, poller wire.ID, ids []wire.ID) {
	if a.pollers == nil {
		a.pollers = map[wire.ID]time.Duration{}
	}
	if _, known := a.pollers[poller]; poller != a.id && (known || len(a.pollers) < mostOnRoll) {
		a.pollers[poller] = now + pollAgainAfter
	}
	a.unpolled = unite(a.unpolled, ids)
	a.unheard.add(now, ids)
	a.pollAt, a.dueAt = now, min(a.dueAt, now)
}

// pollAbroad is poll in a stub. It returns when it has more to do.
func (a *agent) pollAbroad(now time.Duration) time.Duration {
	due := min(a.askListed(now), a.pollUnheard(now))
	if a.roundAt == 0 { // the exit that was asked tells of a return until then
		a.roundAt = now + stubPollGap
	}
	if now >= a.roundAt {
		a.beginRound()
		if a.roundAt = now + stubPollGap; len(a.unpolled)+len(a.foremost)+len(a.listed) == 0 {
			a.pollAt, a.roundAt = 0, 0
			return wire.Never
		}
	}
	if len(a.unpolled)+len(a.foremost) > 0 && now >= a.restUntil {
		a.restUntil = now + a.pollTime(a.world.Exit, a.sendAbroad(now, a.nextAbroad()))
	}
	if len(a.unpolled)+len(a.foremost) > 0 {
		due = min(due, a.restUntil)
	}
	return min(due, a.roundAt)
}

// sendAbroad polls sorted IDs, and returns the bytes. A packet costs as much as twenty names, so the exit passes on those of other groups.
func (a *agent) sendAbroad(now time.Duration, ids []wire.ID) int {
	m := pollOf(ids, stands)
	if holder := a.holder(ids[0], a.rounds); holder != 0 {
		a.ask(now, holder, m)
		a.unheard.notePoll(ids)
	}
	a.rounds++
	return len(m.body) + pollOverhead
}

// beginRound puts the names of those who wait for few ahead of the others, whose round may take minutes.
func (a *agent) beginRound() {
	absent, waits := a.absent(), map[wire.ID]int{}
	for _, id := range absent {
		waits[a.inquiries[id].asker]++
	}
	slices.Sort(absent)
	a.unpolled = unite(a.unpolled, slices.DeleteFunc(absent, func(id wire.ID) bool {
		q := a.inquiries[id]
		if waits[q.asker] >= heavyAsker {
			return false
		}
		if q.precedence = light; !slices.Contains(a.foremost, id) {
			a.foremost = append(a.foremost, id)
		}
		return true
	}))
}

func (a *agent) askListed(now time.Duration) time.Duration {
	for ; len(a.listed) > 0; a.listed = a.listed[1:] {
		id := a.listed[0]
		if q := a.inquiries[id]; q != nil && q.listed && q.tries == 0 {
			if wait := a.window.Take(now, 1, listedWindow, a.listedGap()); wait > 0 {
				return now + wait
			}
			a.inquire(now, id, q, q.lister, 0) // another book may be behind
		}
	}
	return wire.Never
}

// nextAbroad takes one poll's worth: those that go first may take half, or all if no others wait, the highest in precedence and newest first.
func (a *agent) nextAbroad() []wire.ID {
	precedenceOf := func(id wire.ID) precedence { return cmp.Or(a.inquiries[id], &inquiry{}).precedence }
	slices.SortStableFunc(a.foremost, func(x, y wire.ID) int { return cmp.Compare(precedenceOf(x), precedenceOf(y)) })
	rest := max(0, len(a.foremost)-mostPolledAbroad+min(len(a.unpolled), mostPolledAbroad/2))
	ids := slices.Clone(a.foremost[rest:])
	a.foremost = a.foremost[max(0, rest-mostInquiries):rest]

	from, _ := slices.BinarySearch(a.unpolled, a.next)
	if from == len(a.unpolled) || len(a.unpolled) <= mostPolledAbroad-len(ids) {
		from = 0
	}
	to := min(len(a.unpolled), from+mostPolledAbroad-len(ids))
	if ids = append(ids, a.unpolled[from:to]...); from < to {
		a.next = a.unpolled[to-1] + 1
	}
	a.unpolled = slices.Delete(a.unpolled, from, to)
	slices.Sort(ids)
	return slices.CompactFunc(ids, func(x, y wire.ID) bool { return prefixOf(x) == prefixOf(y) })
}
