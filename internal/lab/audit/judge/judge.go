// Package judge checks a record against the promises, as the interface states them. It shares no code with the node
// or with the lab's checker.
package judge

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

// The figures in the promises.
const (
	resumeWithin = 30 * time.Second
	failWithin   = 2 * time.Second
	maxHops      = 512
)

const never = record.Time(math.MaxInt64 / 2)

// A waiting client is shown something within this long of its being written.
const readWithin = 2 * time.Second

// A Finding is a broken promise.
type Finding struct {
	Check
	What   string
	Excuse Excuse
}

// A Result is the judgement of one network.
type Result struct {
	Findings, Apart                           []Finding
	Offered, Accepted, Read, Unknown, Repeats int
	Erased                                    int // accepted, and excused because the faults erased every copy
	Reoffered                                 int // of those, accepted again, and timed from then
	NotDue                                    int // unread, and excused by a flood's backlog until past the record's end
	Cancels                                   int // that were answered
}

type judge struct {
	*record.Network
	*world
	Result
	fates    []fate
	states   map[sentID][]record.State
	byID     map[sentID]*fate // by the first id that was accepted
	byDigest map[string]*fate
}

type sentID struct{ node, id string }

// A fate is what the record shows of one letter.
type fate struct {
	*record.Letter
	index    int
	taken    record.Time  // the start of the first call that may have been accepted, or never
	accepted *record.Call // the first 202
	doubtful bool
	reads    [2]*record.Read // the first, by each reader
	read     *record.Read    // the first of those
	arrived  record.Time     // when it was first read or called delivered, or never
}

// Judge checks a record.
func Judge(n *record.Network) Result {
	j := &judge{Network: n, world: newWorld(n), fates: make([]fate, len(n.Letters)), states: map[sentID][]record.State{}}
	j.byID, j.byDigest = map[sentID]*fate{}, map[string]*fate{}
	for _, s := range n.States {
		j.states[sentID{s.Node, s.ID}] = append(j.states[sentID{s.Node, s.ID}], s)
	}
	j.checkOffers()
	j.checkReads()
	j.checkOrder()
	j.checkBatches()
	floodOver := j.floodOver()
	for i := range j.fates {
		f := &j.fates[i]
		j.checkRefusals(f, floodOver)
		if f.accepted != nil {
			j.checkFate(f, floodOver)
		}
	}
	j.checkQueries()
	j.checkOutboxes()
	j.checkCouriers()
	j.checkFreed()
	j.checkClosed()
	j.checkNodes()
	return j.Result
}

func (j *judge) found(c Check, format string, args ...any) {
	j.foundIn(nil, never, none, c, format, args...)
}

// foundIn notes a finding that may have an excuse. If it is a loss or a wrong answer about a letter, so may that letter's
// faults by the time that it happened.
func (j *judge) foundIn(f *fate, by record.Time, excuse Excuse, c Check, format string, args ...any) {
	if excuse == none && f != nil && c.Kind <= Wrong && j.notAlone(f.From, f.To, f.taken, by) {
		excuse = outside
	}
	finding := Finding{c, fmt.Sprintf(format, args...), excuse}
	if excuse == none {
		j.Findings = append(j.Findings, finding)
	} else {
		j.Apart = append(j.Apart, finding)
	}
}

// watched is from when a node's clients ran.
func (j *judge) watched(node string) record.Time {
	if j.Clients[node] == record.Absent {
		return j.Wake
	}
	return 0
}

func (f *fate) String() string {
	return fmt.Sprintf("letter %d (%s to %s at %s, %d bytes, deadline %s)", f.index, f.From, f.To, at(f.At), f.Size, f.Deadline)
}

func at(t record.Time) string {
	if t >= never {
		return "never"
	}
	return fmt.Sprintf("%.2f s", t.Seconds())
}

// checkOffers checks each call's answer, and starts each letter's fate.
func (j *judge) checkOffers() {
	owner := map[sentID]int{}
	for i := range j.fates {
		f := &j.fates[i]
		*f = fate{Letter: &j.Letters[i], index: i, taken: never, arrived: never}
		j.byDigest[record.Digest(j.Body(i))] = f
		j.Offered += min(1, len(f.Calls))
		for k, c := range f.Calls {
			if c.Doubtful() || c.Status == http.StatusAccepted {
				f.taken, f.doubtful = min(f.taken, c.Begun), f.doubtful || c.Doubtful()
			}
			switch c.Status {
			case http.StatusAccepted:
				if other, used := owner[sentID{f.From, c.ID}]; c.ID == "" || used && other != i {
					j.found(oneIDForAKey, "%s got the id %q, which is empty or letter %d's", f, c.ID, other)
				}
				owner[sentID{f.From, c.ID}] = i
				j.checkAccepted(f, &f.Calls[k])
			case http.StatusTooManyRequests:
				if c.RetryAfter == "" {
					j.found(floodIsRefused, "%s got 429 with no Retry-After", f)
				}
			case http.StatusServiceUnavailable: // checkRefusals says when it may come
			default:
				j.checkOddity(record.Oddity{Begun: c.Begun, Done: c.Done, Node: f.From, What: f.String() + ": " + c.Error, Status: c.Status})
			}
		}
	}
	j.checkStrays(owner)
}

func (j *judge) checkAccepted(f *fate, c *record.Call) {
	if f.accepted == nil {
		j.Accepted, f.accepted, j.byID[sentID{f.From, c.ID}] = j.Accepted+1, c, f
		if inReach := j.inReach(f.From, c.Begun-resumeWithin, c.Done); c.Copies < 1+min(1, len(inReach)) || c.Copies > 1+len(j.friends[f.From]) {
			j.found(copiesAreTrue, "%s has %d copies, with %d of %d friends in reach for 30 s", f, c.Copies, len(inReach), len(j.friends[f.From]))
		}
		return
	}
	j.Repeats++
	if c.ID != f.accepted.ID {
		j.found(oneIDForAKey, "%s got a second id at %s", f, at(c.Done))
	}
}

// checkStrays allows an id that no client was given only for a doubtful offer between the same two nodes.
func (j *judge) checkStrays(owner map[sentID]int) {
	spare := map[[2]string]int{}
	for _, f := range j.fates {
		if f.doubtful {
			spare[[2]string{f.From, f.To}]++
		}
	}
	strays := map[sentID]bool{}
	for _, s := range j.States {
		id, ends := sentID{s.Node, s.ID}, [2]string{s.Node, s.To}
		if i, known := owner[id]; known && j.Letters[i].To != s.To {
			j.found(noStrayOutcome, "%s has an outcome for %s", &j.fates[i], s.To)
		} else if !known && !strays[id] {
			strays[id], spare[ends] = true, spare[ends]-1
			if spare[ends] < 0 {
				j.found(noStrayOutcome, "%s said %s at %s of %s, which it never accepted", s.Node, s.State, at(s.At), s.ID)
			}
		}
	}
}

// checkNodes checks what belongs to no one letter's fate.
func (j *judge) checkNodes() {
	for _, o := range j.Oddities {
		j.checkOddity(o)
	}
	for _, s := range j.Sightings {
		if s.Letter >= 0 && s.Letter < len(j.fates) && s.Node != j.Letters[s.Letter].From && s.Node != j.Letters[s.Letter].To {
			j.found(sealed, "%s is on the disk of %s", &j.fates[s.Letter], s.Node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(j.Drops)) {
		if j.Drops[node] > 0 {
			j.found(noDrops, "%s discarded %d pieces", node, j.Drops[node])
		}
	}
	for _, p := range j.Probes {
		if p.Got != p.Want {
			c := probesHold
			if p.Timed {
				c = probesInTime
			}
			j.found(c, "%s: got %q, want %q", p.What, p.Got, p.Want)
		}
	}
}

// checkOddity allows no answer only from a node that had stopped, and 503 only from one that may be catching up.
func (j *judge) checkOddity(o record.Oddity) {
	const format = "%s answered %d at %s to %s"
	if o.Status == http.StatusServiceUnavailable {
		if !j.mayCatchUp(o.Node, o.Begun, o.Done) && !j.mayFetch(o.Node, o.Begun, o.Done) {
			j.found(servesInTime, format, o.Node, o.Status, at(o.Done), o.What)
		}
	} else if o.Status == http.StatusInternalServerError && j.mayFetch(o.Node, o.Begun, o.Done) {
		return // a write that is under way when the node closes may or may not count
	} else if o.Status > 0 && o.Status != http.StatusInternalServerError || j.nodes[o.Node].upThrough(o.Begun, o.Done) {
		// A write that is under way when the node finds its image to be old may or may not count.
		old := o.Status == http.StatusInternalServerError && j.onImage(o.Node, o.Begun, o.Done)
		j.foundIn(nil, o.Done, limitIf(old), answersProperly, format, o.Node, o.Status, at(o.Done), o.What)
	}
}

// checkClosed wants each offer that is accepted and each inbox that is listed to be marked as partial, after a loss that leaves
// a sign, until the node can have heard from every friend or has given it up.
func (j *judge) checkClosed() {
	served := map[string][]span{}
	for _, l := range j.Listings {
		served[l.Node] = append(served[l.Node], span{l.Begun, l.At})
	}
	for _, l := range j.Letters {
		for _, c := range l.Calls {
			if c.Status == http.StatusAccepted && !c.Partial {
				served[l.From] = append(served[l.From], span{c.Begun, c.Done})
			}
		}
	}
	for _, node := range slices.Sorted(maps.Keys(j.losses)) {
		for _, l := range j.losses[node] {
			asked := j.earliest(node, l.to)
			for _, friend := range j.friends[node] {
				heard := j.earliest(friend, asked[friend])[node]
				if call, gone := j.givenUp[[2]string{node, friend}]; gone && call.to > l.to {
					heard = min(heard, call.from)
				}
				if i := slices.IndexFunc(served[node], func(s span) bool { return s.from > l.to && s.to < heard }); i >= 0 && !l.image {
					j.found(staysClosed, "%s served at %s, and cannot have heard %s until %s", node, at(served[node][i].to), friend, at(heard))
					break
				}
			}
		}
	}
}
