package sim

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/settle"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// SettleLimit is how long Run waits for a cold start to settle before it plays the scenario all the same.
	SettleLimit = 90 * time.Second

	settleStep = 250 * time.Millisecond
	// One node that has not settled is answer enough, so all are asked only this often while such a one is known.
	surveyEvery = 2 * time.Second
)

// A Phase is a part of a run.
type Phase uint8

// The phases. GaveUp is reported once, if the network has not settled in time.
const (
	Settling Phase = iota
	GaveUp
	Playing
)

// Progress says how far a run has come.
type Progress struct {
	Phase Phase
	Now   time.Duration // since Settle was called, or on the scenario's clock while Playing

	// Before Playing, over the running nodes:
	Settled    float64 // the share that have settled and agree on the landmarks of their piece
	Landmarks  int
	FieldsMean float64

	// While Playing:
	LastRow time.Duration
	history.Progress
}

// Settle runs until every running node has settled and is quiet, and those that working links join agree on the
// landmarks. It returns the time that this took, to a quarter of a second, and whether it came within the limit.
func (n *Network) Settle(limit time.Duration) (took time.Duration, settled bool) {
	return n.settle(n.now, limit, quiet)
}

// A stage is how far a start has come. Each includes the one before.
type stage uint8

const (
	reachable stage = iota // every node can reach every name
	filled                 // landmarks have copied their records
	quiet                  // a large network is seldom without an advert, long after that
)

func (s *station) reached(st stage, status node.Status) bool {
	return status.Settled && (st < filled || !status.Filling) && (st < quiet || s.node.Quiet())
}

// settle counts its time and its limit from the start.
func (n *Network) settle(start, limit time.Duration, st stage) (took time.Duration, settled bool) {
	var progress Progress
	var unsettled []*station
	settled = n.poll(settleStep, start+limit-n.now, func() bool {
		for len(unsettled) > 0 && !unsettled[0].holdsUp(st) {
			unsettled = unsettled[1:]
		}
		if took := n.now - start; len(unsettled) == 0 || took%surveyEvery == 0 || took == limit {
			progress, unsettled = n.survey(st)
		}
		progress.Now = n.now - start
		n.report(progress)
		return progress.Settled == 1
	})
	if !settled {
		progress.Phase = GaveUp
		n.report(progress)
	}
	return n.now - start, settled
}

func (n *Network) report(p Progress) {
	if n.options.Progress != nil {
		n.options.Progress(p)
	}
}

// holdsUp reports whether this station alone shows that the network has not settled.
func (s *station) holdsUp(st stage) bool {
	return slices.ContainsFunc(s.ports, func(p *port) bool { return p.link.workingSince() != wire.Never }) && !s.reached(st, s.status())
}

func (n *Network) survey(st stage) (p Progress, unsettled []*station) {
	pieces := newGroups(len(n.stations))
	for _, l := range n.links {
		if l.workingSince() != wire.Never {
			pieces.join(l.ends[0].index, l.ends[1].index)
		}
	}
	type summary struct {
		view     settle.View
		landmark bool
		fields   int
	}
	statuses := make([]summary, len(n.stations))
	inParallel(n.options.Workers, len(statuses), func(i int) {
		s, alone := n.stations[i].status(), pieces.parent[i] == i && pieces.size[i] == 1
		view := settle.View{Alone: alone, Settled: n.stations[i].reached(st, s), CaughtUp: s.Mail.CaughtUp, Landmarks: s.LandmarkDigest}
		statuses[i] = summary{view, s.Landmark, s.Fields}
	})

	var views []settle.View
	fields := 0
	for i, status := range statuses {
		if n.stations[i].state != running {
			continue
		}
		status.view.Piece = pieces.find(i)
		views, fields = append(views, status.view), fields+status.fields
		if status.landmark {
			p.Landmarks++
		}
		if !status.view.Settled {
			unsettled = append(unsettled, n.stations[i])
		}
	}
	up := len(views)
	if up == 0 {
		return Progress{Settled: 1}, nil
	}
	p.Settled, p.FieldsMean = float64(up-len(settle.Laggards(views)))/float64(up), float64(fields)/float64(up)
	return p, unsettled
}

func (s *station) status() node.Status {
	if s.node == nil {
		return node.Status{}
	}
	return s.node.Status()
}
