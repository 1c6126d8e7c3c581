package search

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// officeTrial is the trial of another aim, in a network that volunteers have enrolled and that an office keeps asking.
// Neither may disturb mail, so the checker judges that as ever.
func officeTrial(seed uint64) Trial {
	t := aimedTrial(seed, draw.OneOf(newDice(wire.Mix(seed+2)), AtNetwork, AtNetwork, AtMail, AtHistory, AtDisks))
	t.Plots, t.Aim = append(t.Plots, "as "+t.Aim.String()), AtOffice
	if t.Namesake = seed >= firstHarshSeed && seed%2 == 0; t.Namesake {
		t.Plots = append(t.Plots, "a namesake")
	}
	return t
}

// volunteers have the sets of which the first is withdrawn after the run, without one home, and the others during it, with all.
var volunteers = []identity.Prefix{"n1", "n0", "n2", "n3"}

// calm is ample for word to spread once faults have ended.
const calm = 2 * time.Minute

// An office is what a run of AtOffice has besides its scenario.
type office struct {
	*Result
	net  *sim.Network
	dice dice
	node int
}

// A clerk is the program of one node. It announces what comes its way, also twice and out of order, and at the office it sweeps.
type clerk struct {
	*office
	index int
	clock func() time.Duration
}

func (o *office) start(index int, clock func() time.Duration) sim.Program {
	return clerk{o, index, clock}
}

func (clerk) Owns(string, bool) bool { return false }

func (clerk) Ack(n *node.Node, now time.Duration, cursor string, done func(error)) {
	n.Ack(now, cursor, done)
}

func (c clerk) Step(n *node.Node, now time.Duration) time.Duration {
	if n.CheckReach(now); c.clock() > c.Played.LastRow() {
		return time.Hour
	}
	if c.dice.Chance(0.1) {
		n.Proclaim(now, draw.OneOf(c.dice, c.net.Undelegate(c.net.Delegation(draw.OneOf(c.dice, volunteers[1:]...)))...))
	}
	if c.index == c.node {
		c.judgeReports(n.Health().Progress(now, true))
		n.Proclaim(now, c.net.HealthRight(c.name()))
		if err := n.Health().Begin(now, now+c.dice.Duration(time.Second, time.Minute), c.net.Names()); err != nil {
			c.found(report.Wrong, "health", err)
		}
	}
	return c.dice.Duration(time.Second, 40*time.Second)
}

func (o *office) name() identity.Name { return o.net.Names()[o.node] }

func (o *office) judgeReports(p health.Progress) {
	for _, n := range p.Nodes {
		if n.State == health.Earlier || n.State == health.Answered && n.Report.Friends != len(o.net.Friends(n.Name)) {
			o.found(report.Wrong, "health", fmt.Sprintf("%s is called %s, with %+v", n.Name, n.State, n.Report))
		}
	}
}

// finish follows a run whose faults have all ended. Every name must then answer, and a home that is shut out must get no mail through.
func (o *office) finish() {
	if len(o.Dead) > 0 {
		return
	}
	net := o.net
	net.Proclaim(o.name(), net.HealthRight(o.name()))
	net.Run(calm)
	net.BeginSweep(o.name(), net.Names(), time.Hour)
	net.RunUntil(time.Hour, func() bool { net.Run(time.Second); return net.Sweep(o.name(), false).Over })
	p := net.Sweep(o.name(), true)
	if o.judgeReports(p); p.Counts[health.Answered] != len(p.Nodes) {
		missing := slices.DeleteFunc(p.Nodes, func(n health.Node) bool { return n.State == health.Answered })
		o.found(report.Wrong, "health", fmt.Sprintf("after the faults, %s calls %s %s", o.name(), missing[0].Name, missing[0].State))
	}

	if o.Namesake && o.enrolNamesake() {
		return
	}
	homes := slices.DeleteFunc(net.Names(), func(name identity.Name) bool { return !volunteers[0].Covers(name) || name == o.name() })
	if len(homes) == 0 {
		return
	}
	out := draw.OneOf(o.dice, homes...)
	net.Proclaim(o.name(), net.Undelegate(net.Delegation(volunteers[0]), out)...)
	net.Run(calm)
	before := net.Node(o.name()).Status().Mail.Received
	net.Send(out, mail.Offer{To: o.name(), Body: []byte("let me in"), Deadline: time.Hour})
	if net.Run(calm); net.Node(o.name()).Status().Mail.Received > before {
		o.found(report.Wrong, "shut_out", fmt.Sprintf("%s has mail from %s", o.name(), out))
	}
}
