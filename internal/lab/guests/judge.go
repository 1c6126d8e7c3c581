package guests

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/programs"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// An age is right to within this, so a letter that is written just as a name passes on may go either way.
const ageWithin = 2 * time.Second

// toSettle is ample for the mail that waited for the last fault to end.
const toSettle = 2 * time.Minute

type judge struct {
	*Set
	found  []programs.Finding
	counts programs.Counts
}

// Judge lets the last letters settle, has each guest read to the end, and holds all that against the owner's calls.
// It judges nothing once the shelter has lost the last copy of a record, as a removal may then be undone.
func (s *Set) Judge(net *sim.Network, h *history.History) ([]programs.Finding, programs.Counts) {
	if slices.ContainsFunc(h.Measures.Disks.Erasures, func(e history.Erasure) bool { return e.Node == s.Shelter }) {
		return nil, programs.Counts{}
	}
	net.Run(toSettle)
	j := &judge{Set: s}
	net.Do(s.name(s.Shelter), func(n *node.Node, now time.Duration) {
		for _, g := range s.guests {
			if g.present() && !n.HalfOpen() {
				j.checkLast(g, s.look(n, now, g, true))
			}
		}
	})
	for _, g := range s.guests {
		j.checkHands(g)
	}
	for _, l := range s.letters {
		j.checkFailure(l)
	}
	return j.found, j.counts
}

func (j *judge) report(harm report.Harm, kind, format string, args ...any) {
	j.found = append(j.found, programs.Finding{Harm: harm, Kind: kind, What: fmt.Sprintf(format, args...)})
}

// checkHands wants a guest shown only what was written to her name since she came, and that once and in order.
func (j *judge) checkHands(g *guest) {
	for _, other := range j.guests {
		if at, opened := g.opened[other.Tray]; opened && other != g {
			j.report(report.Wrong, "wrong_hands", "the link of %s opens the tray of %s at %s, when the node is whole", g, other, at)
		}
	}
	latest := map[mail.Tray]*letter{}
	for _, r := range g.reads {
		j.counts.Checked++
		switch l, last := j.byID[r.ID], latest[r.tray]; {
		case l.Person != g.Name || l.accepted < g.came-ageWithin:
			j.report(report.Wrong, "wrong_hands", "%s, who came at %s, got %s at %s, which was accepted at %s", g, g.came, l, r.at, l.accepted)
		case l.outcome.State == mail.Failed && l.outcome.Reason == mail.Expired:
			j.report(report.Wrong, "guest_got_expired", "%s got %s at %s", g, l, r.at)
		case last != nil && l.index <= last.index && !r.Recovered:
			j.report(report.Wrong, "guest_order", "%s got %s at %s, after %s", g, l, r.at, last)
		default:
			latest[r.tray] = l
		}
	}
}

// checkLast is for a guest who is still there when the shelter is whole and every fault has ended.
func (j *judge) checkLast(g *guest, hasRead bool) {
	if j.counts.Calls++; !hasRead {
		j.report(report.Loss, "guest_lost", "the link of %s, who was added at %s, opens nothing", g, g.added)
		return
	}
	for _, l := range j.letters {
		switch had := slices.ContainsFunc(g.reads, func(r read) bool { return j.byID[r.ID] == l }); {
		case l.guest != g || l.accepted == never || had:
		case l.outcome.State == mail.Delivered:
			j.report(report.Loss, "guest_missed", "%s never got %s, which was delivered by %s", g, l, l.told)
		case l.told == 0 && l.offered+l.Deadline > j.clock():
			j.report(report.Stuck, "guest_waits", "%s, which was accepted at %s, has not reached %s", l, l.accepted, g)
		}
	}
}

// checkFailure wants no letter to expire early while its guest is there. One whose name has passed on may, if a date has changed.
func (j *judge) checkFailure(l *letter) {
	g := l.guest
	if g == nil || l.outcome.Reason != mail.Expired || l.told >= min(l.offered+l.Deadline, g.leaves) || l.offered < g.added+ageWithin {
		return
	}
	stepped := func(node int) bool {
		return slices.ContainsFunc(j.Scenario.Faults, func(f scenario.Fault) bool {
			return f.Action == scenario.StepClock && f.Target == node && f.At <= l.told
		})
	}
	if !stepped(j.Writer) && (!g.Successor || !stepped(j.Shelter)) {
		j.report(report.Wrong, "guest_failed_early", "%s was accepted at %s and expired by %s, though %s was there from %s", l, l.accepted, l.told, g, g.added)
	}
}
