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

	"harborline.example/voltmesh/internal/audit/record"
)

// The figures in the promises.
const (
	resumeWithin = 30 * time.Second
	failWithin   = 2 * time.Second
	maxHops      = 512
)

const never = record.Time(math.MaxInt64 / 2)

// A Check is one thing that the promises require of a record.
type Check struct{ Promise, Rule string }

var (
	refusedStaysOut = Check{"1", "a refused offer never arrives"}
	copiesAreTrue   = Check{"1", "copies fits the friends in reach"}
	readOnce        = Check{"2", "a message is read once"}
	readIntact      = Check{"2", "what is read was sent, byte for byte"}
	deliveredIsRead = Check{"2", "a delivered message is in the inbox"}
	outcomeInTime   = Check{"2", "an outcome comes within 2 s of the deadline"}
	noEarlyFailure  = Check{"2", "no message fails before its deadline"}
	expiredIsTrue   = Check{"3", "an expired message never arrives"}
	statesGoForward = Check{"3", "only pending and unconfirmed change, and only to a defined state"}
	settlesInTime   = Check{"3", "unconfirmed settles within 30 s of a path"}
	unknownIsTrue   = Check{"3", "unknown needs lost history"}
	rightPeer       = Check{"4", "the destination, sender and id are right"}
	hopsFit         = Check{"4", "the hops are from the graph's distance to 512"}
	sealed          = Check{"4", "only the two ends hold the plain text"}
	inOrder         = Check{"5", "a sender's messages arrive in order"}
	arrivesInTime   = Check{"6", "a message arrives within 30 s of a path"}
	offersAreTaken  = Check{"6", "an offer is taken once a path has been up for 30 s"}
	floodIsRefused  = Check{"7", "a flood gets 429, and every 429 has Retry-After"}
	floodDrains     = Check{"7", "what a flood got accepted arrives"}
	noDrops         = Check{"7", "no relay discards for lack of room"}
	unreadSurvives  = Check{"8", "mail that is not acknowledged is in the inbox after a restart"}
	acksSurvive     = Check{"8", "acknowledged mail stays freed"}
	oneIDForAKey    = Check{"API", "a key has one id, and an id one message"}
	sentAgrees      = Check{"API", "/v1/sent agrees with /v1/outcomes"}
	noStrayOutcome  = Check{"API", "every outcome belongs to an offer"}
	answersProperly = Check{"API", "a running node gives only the documented answers"}
	probesHold      = Check{"Docs", "the commands and calls do as documented"}
)

// Checks lists them all.
var Checks = []Check{
	refusedStaysOut, copiesAreTrue, readOnce, readIntact, deliveredIsRead, outcomeInTime, noEarlyFailure, expiredIsTrue,
	statesGoForward, settlesInTime, unknownIsTrue, rightPeer, hopsFit, sealed, inOrder, arrivesInTime, offersAreTaken,
	floodIsRefused, floodDrains, noDrops, unreadSurvives, acksSurvive, oneIDForAKey, sentAgrees, noStrayOutcome,
	answersProperly, probesHold,
}

// A Finding is a broken promise.
type Finding struct {
	Check
	What string
	// Blind says that the node at fault had started with a friend out of reach. docs/promises.md makes exceptions for
	// that. The interface makes none.
	Blind bool
}

// A Result is the judgement of one network.
type Result struct {
	Findings                                  []Finding
	Offered, Accepted, Read, Unknown, Repeats int
	Erased                                    int // accepted, and excused because the faults erased every copy
	Reoffered                                 int // of those, accepted again, and timed from then
	NotDue                                    int // unread, and excused by a flood's backlog until past the record's end
	// Doubted lists the letters that are late, missing or unknown because their destination had to doubt them.
	Doubted []string
}

type judge struct {
	*record.Network
	*world
	Result
	fates  []fate
	states map[sentID][]record.State
}

type sentID struct{ node, id string }

// A fate is what the record shows of one letter.
type fate struct {
	*record.Letter
	index    int
	taken    record.Time  // the start of the first call that may have been accepted, or never
	accepted *record.Call // the first 202
	doubtful bool
	ids      []string
	read     *record.Read // the first
	arrived  record.Time
	doubted  bool // a doubt excused something
}

// Judge checks a record.
func Judge(n *record.Network) Result {
	j := &judge{Network: n, world: newWorld(n), fates: make([]fate, len(n.Letters)), states: map[sentID][]record.State{}}
	for _, s := range n.States {
		j.states[sentID{s.Node, s.ID}] = append(j.states[sentID{s.Node, s.ID}], s)
	}
	j.checkOffers()
	j.checkReads()
	j.checkOrder()
	floodOver := j.floodOver()
	for i := range j.fates {
		f := &j.fates[i]
		j.checkRefusals(f, floodOver)
		if f.accepted != nil {
			j.checkFate(f, floodOver)
		}
	}
	j.checkQueries()
	j.checkListings()
	j.checkNodes()
	return j.Result
}

func (j *judge) found(c Check, blind bool, format string, args ...any) {
	j.Findings = append(j.Findings, Finding{c, fmt.Sprintf(format, args...), blind})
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
		j.Offered += min(1, len(f.Calls))
		for k, c := range f.Calls {
			if c.Doubtful() || c.Status == http.StatusAccepted {
				f.taken, f.doubtful = min(f.taken, c.Begun), f.doubtful || c.Doubtful()
			}
			switch c.Status {
			case http.StatusAccepted:
				if other, used := owner[sentID{f.From, c.ID}]; c.ID == "" || used && other != i {
					j.found(oneIDForAKey, false, "%s got the id %q, which is empty or letter %d's", f, c.ID, other)
				}
				owner[sentID{f.From, c.ID}] = i
				j.checkAccepted(f, &f.Calls[k])
			case http.StatusTooManyRequests:
				if c.RetryAfter == "" {
					j.found(floodIsRefused, false, "%s got 429 with no Retry-After", f)
				}
			case http.StatusServiceUnavailable: // checkRefusals says when it may come
			default:
				if c.Status > 0 && !c.Doubtful() || j.nodes[f.From].upThrough(c.Begun, c.Done) {
					j.found(answersProperly, false, "%s got %d at %s: %s", f, c.Status, at(c.Done), c.Error)
				}
			}
		}
	}
	j.checkStrays(owner)
}

func (j *judge) checkAccepted(f *fate, c *record.Call) {
	if f.accepted == nil {
		j.Accepted, f.accepted = j.Accepted+1, c
		if inReach := j.inReach(f.From, c.Begun-resumeWithin, c.Done); c.Copies < 1+min(1, len(inReach)) || c.Copies > 1+len(j.friends[f.From]) {
			j.found(copiesAreTrue, false, "%s has %d copies, with %d of %d friends in reach for 30 s", f, c.Copies, len(inReach), len(j.friends[f.From]))
		}
	} else if j.Repeats++; !slices.Contains(f.ids, c.ID) && j.senderErased(f) > c.Done {
		j.found(oneIDForAKey, j.forgot(f.From, c.Done), "%s was accepted with %d copies, and got a second id at %s", f, f.accepted.Copies, at(c.Done))
	}
	f.ids = append(f.ids, c.ID)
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
			j.found(noStrayOutcome, false, "%s has an outcome for %s", &j.fates[i], s.To)
		} else if !known && !strays[id] {
			if strays[id], spare[ends] = true, spare[ends]-1; spare[ends] < 0 {
				j.found(noStrayOutcome, false, "%s said %s at %s of %s, which it never accepted", s.Node, s.State, at(s.At), s.ID)
			}
		}
	}
}

// checkNodes checks what belongs to no one letter's fate.
func (j *judge) checkNodes() {
	for _, o := range j.Oddities {
		stopped := o.Status <= 0 || o.Status == http.StatusInternalServerError
		if !(stopped && !j.nodes[o.Node].upThrough(o.Begun, o.Done) ||
			o.Status == http.StatusServiceUnavailable && j.mayCatchUp(o.Node, o.Begun, o.Done)) {
			j.found(answersProperly, false, "%s answered %d at %s to %s", o.Node, o.Status, at(o.Done), o.What)
		}
	}
	for _, s := range j.Sightings {
		if s.Letter >= 0 && s.Letter < len(j.fates) && s.Node != j.Letters[s.Letter].From && s.Node != j.Letters[s.Letter].To {
			j.found(sealed, false, "%s is on the disk of %s", &j.fates[s.Letter], s.Node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(j.Drops)) {
		if j.Drops[node] > 0 {
			j.found(noDrops, false, "%s discarded %d pieces", node, j.Drops[node])
		}
	}
	for _, p := range j.Probes {
		if p.Got != p.Want {
			j.found(probesHold, false, "%s: got %q, want %q", p.What, p.Got, p.Want)
		}
	}
}
