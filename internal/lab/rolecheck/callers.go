// Package rolecheck has programs write to a role on simulated nodes, beside a scenario's own mail, and judges what becomes
// of those letters. README.md of package check has the rules for all other mail.
package rolecheck

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const role identity.Name = "duty-nurse"

const bodyHead = "role letter %d "

// A Set is the programs of one run. The network must have one worker.
type Set struct {
	Scenario *scenario.Scenario
	Seed     uint64
	Members  []int // at first, or nil to have them drawn
	Changes  int   // how often the role gets others of those, or ends; with 0 it may change once
	// Net is set before the scenario plays.
	Net *sim.Network
	// Log, if set, is told of each call and its answer.
	Log func(at time.Duration, node identity.Name, text string)

	dice     draw.Dice
	rosters  []roster
	herald   int // the only node that is given the notices, or -1 for all
	callers  []*caller
	letters  []*letter // in the order of their first tries
	arrivals []arrival
}

// A roster is the role as it is from some time on.
type roster struct {
	from time.Duration
	identity.Role
}

// A letter is all that the programs have seen of one.
type letter struct {
	mail.Offer
	index, from       int
	id                string
	first, last       time.Duration // of the tries that may have been accepted
	accepted          bool
	firstAccepted     time.Duration
	beforeNotice      bool // its sender had not heard of the role
	cancelled         bool
	states            []state
	againAt, cancelAt time.Duration // or 0
	watched
	awaitedFrom *node.Node // the process that has yet to answer a try
}

type state struct {
	mail.Outcome
	at time.Duration
}

type arrival struct {
	mail.Message
	letter *letter
	member int
	at     time.Duration
}

// A caller is the program of one node.
type caller struct {
	set   *Set
	index int
	clock func() time.Duration
	times []time.Duration // at which it has yet to write
	keyed float64
	own   []*letter
	heard []hearing
}

// Start is [sim.Options.Programs].
func (s *Set) Start(index int, clock func() time.Duration) sim.Program {
	if s.callers == nil {
		s.appoint()
	}
	c := &caller{set: s, index: index, clock: clock, keyed: draw.OneOf(s.dice, 0, 0.5, 1)}
	d, faults := s.dice, s.Scenario.Faults
	for _, f := range faults { // some letters are under way as their sender stops
		if f.Action == scenario.Kill && f.Target == index && d.Chance(0.7) {
			c.times = append(c.times, f.At-d.Duration(time.Millisecond, 3*time.Second))
		}
		if (f.Action == scenario.Snapshot || f.Action.LosesDisk()) && f.Target == index && s.Members != nil {
			c.times = append(c.times, f.At-d.Within(time.Second), f.At-d.Within(20*time.Second))
		}
	}
	for range draw.OneOf(d, 0, d.Count(1, 30)) {
		at := d.Within(s.Scenario.LastRow())
		if len(faults) > 0 && d.Chance(0.8) {
			at = draw.OneOf(d, faults...).At + d.Duration(time.Millisecond, 30*time.Second)*draw.OneOf[time.Duration](d, -1, 1)
		}
		c.times = append(c.times, min(at, s.Scenario.LastRow()))
	}
	for _, r := range s.rosters[1:][:s.Changes] {
		c.times = append(c.times, r.from-d.Within(2*time.Second), r.from-d.Within(20*time.Second), r.from+d.Within(5*time.Second))
	}
	slices.Sort(c.times)
	s.callers = append(s.callers, c)
	return c
}

// appoint draws the members, mostly among the nodes that faults strike, and may change them once.
func (s *Set) appoint() {
	s.dice = draw.New(s.Seed, 0x401e)
	drawMembers := func() (members []identity.Name) {
		for range draw.OneOf(s.dice, 2, 3, 3, 4) {
			v := s.dice.IntN(len(s.Scenario.Nodes))
			if faults := s.Scenario.Faults; len(faults) > 0 && s.dice.Chance(0.6) {
				if f := draw.OneOf(s.dice, faults...); !f.Action.OnLink() {
					v = f.Target
				}
			}
			if !slices.Contains(members, s.name(v)) {
				members = append(members, s.name(v))
			}
		}
		return members
	}
	s.rosters = []roster{{0, identity.Role{Members: drawMembers()}}}
	if s.Members != nil {
		s.rosters[0].Members = nil
		for _, v := range s.Members {
			s.rosters[0].Members = append(s.rosters[0].Members, s.name(v))
		}
	}
	if s.Changes > 0 {
		s.drawChanges()
	} else if s.dice.Chance(0.2) {
		s.rosters = append(s.rosters, roster{s.dice.Within(s.Scenario.LastRow()), s.rosters[0].With(drawMembers())})
	}
	s.herald = draw.OneOf(s.dice, -1, -1, s.dice.IntN(len(s.Scenario.Nodes)))
}

// drawChanges gives the role to some of its first members at a time, in any order, or to none.
func (s *Set) drawChanges() {
	var times []time.Duration
	for range s.Changes {
		times = append(times, s.dice.Within(s.Scenario.LastRow()))
	}
	slices.Sort(times)
	all := s.rosters[0].Members
	for _, at := range times {
		var members []identity.Name
		for _, i := range s.dice.Perm(len(all))[:min(len(all), draw.OneOf(s.dice, 0, 1, 1, 2, 2, 3))] {
			members = append(members, all[i])
		}
		s.rosters = append(s.rosters, roster{at, s.rosters[len(s.rosters)-1].With(members)})
	}
}

func (s *Set) name(index int) identity.Name { return identity.Name(s.Scenario.Nodes[index].Name) }

// Step implements [sim.Program].
func (c *caller) Step(n *node.Node, now time.Duration) time.Duration {
	s, at := c.set, c.clock()
	for i, r := range s.rosters {
		if r.from <= at && (s.herald < 0 || s.herald == c.index) {
			n.Proclaim(now, s.Net.Decree(identity.RoleDecree, string(role), uint64(i+1), r.Body()))
		}
	}
	c.watch(n, now)
	for _, l := range c.own {
		if l.awaitedFrom != nil && l.awaitedFrom != n { // a kill has cut it off
			l.awaitedFrom, l.againAt = nil, at
		}
		if l.againAt != 0 && l.againAt <= at && l.IdempotencyKey != "" {
			l.againAt = 0
			c.try(n, now, l)
		}
		if l.cancelAt != 0 && l.cancelAt <= at && l.id != "" {
			l.cancelAt, l.cancelled = 0, true
			n.Cancel(now, l.id, func(_ mail.Outcome, err error) { c.say("cancels role letter %d: %v", l.index, err) })
		}
	}
	for ; len(c.times) > 0 && c.times[0] <= at; c.times = c.times[1:] {
		for range draw.OneOf(s.dice, 1, 1, 1, 2, 5) {
			c.try(n, now, c.compose(n, now))
		}
	}
	if len(c.times) > 0 {
		return min(time.Second, c.times[0]-at)
	}
	return time.Second
}

func (c *caller) compose(n *node.Node, now time.Duration) *letter {
	s, d, at := c.set, c.set.dice, c.clock()
	l := &letter{index: len(s.letters), from: c.index, first: at}
	l.Offer = mail.Offer{To: role, Deadline: draw.OneOf(d, mail.MaxDeadline, mail.MaxDeadline, d.Duration(time.Second, time.Minute))}
	l.Body = append(fmt.Appendf(nil, bodyHead, l.index), bytes.Repeat([]byte{'.'}, draw.OneOf(d, 0, 0, 100, 1000))...)
	l.Urgent = s.Changes > 0 && d.Chance(0.1)
	if d.Chance(c.keyed) {
		stamp, _ := n.KeyStamp(now)
		l.IdempotencyKey = fmt.Sprint("role ", l.index, " ", draw.OneOf(d, stamp, stamp, ""))
	}
	if d.Chance(0.3) {
		l.againAt = at + d.Duration(time.Millisecond, 2*time.Minute)
	}
	loses := func(f scenario.Fault) bool { return f.Action.LosesDisk() && f.Target == c.index && f.At > at }
	if i := slices.IndexFunc(s.Scenario.Faults, loses); i >= 0 && d.Chance(0.3) {
		l.againAt = s.Scenario.Faults[i].At + d.Duration(5*time.Second, time.Minute)
	}
	if d.Chance(0.05) {
		l.cancelAt = at + d.Duration(time.Millisecond, 30*time.Second)
	}
	s.letters, c.own = append(s.letters, l), append(c.own, l)
	return l
}

func (c *caller) try(n *node.Node, now time.Duration, l *letter) {
	_, known := n.Role(role)
	before := l.last
	l.beforeNotice, l.awaitedFrom, l.last = l.beforeNotice || !known, n, c.clock()
	n.Send(now, l.Offer, func(a mail.Accepted, err error) {
		c.say("offers role letter %d with the key %q: %s %v", l.index, l.IdempotencyKey, a.ID, err)
		switch l.awaitedFrom = nil; {
		case err == nil:
			l.firstAccepted = cmp.Or(l.firstAccepted, c.clock())
			l.id, l.accepted, l.last = a.ID, true, c.clock()
		case errors.Is(err, mail.ErrInDoubt):
			l.last, l.againAt = c.clock(), c.clock()
		default:
			l.last = before
		}
	})
}

// Ack implements [sim.Program].
func (c *caller) Ack(n *node.Node, now time.Duration, cursor string, done func(error)) {
	n.Ack(now, cursor, done)
}

// Owns implements [sim.Program].
func (c *caller) Owns(string, bool) bool { return false }

// Read implements [sim.Correspondent].
func (c *caller) Read(m mail.Message) (own bool) {
	var index int
	if _, err := fmt.Sscanf(string(m.Body), bodyHead, &index); err != nil {
		return false
	}
	c.say("reads role letter %d", index)
	c.set.arrivals = append(c.set.arrivals, arrival{m, c.set.letters[index], c.index, c.clock()})
	return true
}

// Told implements [sim.Correspondent].
func (c *caller) Told(o mail.Outcome) (own bool) {
	if i := slices.IndexFunc(c.own, func(l *letter) bool { return l.id == o.ID }); i >= 0 {
		c.say("is told of role letter %d: %s %s %s", c.own[i].index, o.State, o.Reason, o.ServedBy)
		c.own[i].states = append(c.own[i].states, state{o, c.clock()})
	}
	return o.To == role
}

func (c *caller) say(format string, args ...any) {
	if c.set.Log != nil {
		c.set.Log(c.clock(), c.set.name(c.index), "its program "+fmt.Sprintf(format, args...))
	}
}
