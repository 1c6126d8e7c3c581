// Package guests has people come and go at one simulated node, under a few names, while another node writes to them. It judges
// who gets each of those letters. README.md of package check has the rules for all other mail.
package guests

import (
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

var names = []string{"ana", "ben"}

// A Cast says which nodes take part. The writer must keep its disk, and the scenario must have no row from it to the shelter.
type Cast struct {
	Shelter, Writer int
	Flood           time.Duration // when the shelter loses its disk
}

// A Set is the programs of one run. The network must have one worker, and its clients must keep cursors.
type Set struct {
	Scenario *scenario.Scenario
	*Cast
	Seed uint64
	// Log, if set, is told of each call and its answer.
	Log func(at time.Duration, node identity.Name, text string)

	dice    draw.Dice
	clock   func() time.Duration
	owner   owner
	guests  []*guest // in the order in which they came
	letters []*letter
	byID    map[string]*letter
}

// A program is that of one node.
type program struct {
	*Set
	index int
}

// Start is [sim.Options.Programs].
func (s *Set) Start(index int, clock func() time.Duration) sim.Program {
	if s.byID == nil {
		s.byID, s.dice = map[string]*letter{}, draw.New(s.Seed, 0x90e5)
		s.owner = newOwner(s.dice, s.Flood, s.Scenario.LastRow())
	}
	if index == s.Shelter { // all nodes have the same time, as there is one worker
		s.clock = clock
	}
	return program{s, index}
}

// Step implements [sim.Program].
func (p program) Step(n *node.Node, now time.Duration) time.Duration {
	switch p.index {
	case p.Shelter:
		p.tend(n, now)
		return p.dice.Duration(200*time.Millisecond, 2*time.Second)
	case p.Writer:
		p.write(n, now)
		return p.dice.Duration(200*time.Millisecond, 4*time.Second)
	}
	return scenario.MaxTime
}

// Ack implements [sim.Program]. As the API does, it frees only the node's own tray.
func (program) Ack(n *node.Node, now time.Duration, cursor string, done func(error)) {
	readers.Of(n).Ack(now, readers.Default, cursor, done)
}

// Owns implements [sim.Program].
func (program) Owns(string, bool) bool { return false }

// Read implements [sim.Correspondent].
func (p program) Read(m mail.Message) bool { return p.byID[m.ID] != nil }

// Told implements [sim.Correspondent].
func (p program) Told(o mail.Outcome) bool {
	l := p.byID[o.ID]
	if l != nil {
		l.outcome, l.told = o, p.clock()
		p.say(p.Writer, "hears that %s is %s (%s)", l, o.State, o.Reason)
	}
	return l != nil
}

func (s *Set) name(node int) identity.Name { return identity.Name(s.Scenario.Nodes[node].Name) }

func (s *Set) say(node int, format string, args ...any) {
	if s.Log != nil {
		s.Log(s.clock(), s.name(node), "its program "+fmt.Sprintf(format, args...))
	}
}
