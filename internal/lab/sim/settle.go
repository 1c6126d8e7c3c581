package sim

import (
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// SettleLimit is how long Run waits for a cold start to settle before it plays the scenario all the same.
	SettleLimit = 90 * time.Second

	settleStep = 250 * time.Millisecond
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

// Settle runs until every running node has settled, and those that working links join agree on the landmarks.
// It returns the time that this took, to a quarter of a second, and whether it came within the limit.
func (n *Network) Settle(limit time.Duration) (took time.Duration, settled bool) {
	start := n.now
	var progress Progress
	settled = n.poll(settleStep, limit, func() bool {
		progress = n.survey()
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

func (n *Network) survey() (p Progress) {
	type view struct {
		piece  int
		digest uint64
	}
	pieces := newGroups(len(n.stations))
	for _, l := range n.links {
		if l.workingSince() != wire.Never {
			pieces.join(l.ends[0].index, l.ends[1].index)
		}
	}
	// A whole Status for every node, four times a second, would be a large share of a cold start's garbage.
	type summary struct {
		settled, landmark bool
		fields            int
		digest            uint64
	}
	statuses := make([]summary, len(n.stations))
	inParallel(n.options.Workers, len(statuses), func(i int) {
		s := n.stations[i].status()
		// A node that no usable link reaches has nobody to be reachable by, and only has to be ready for mail.
		alone := pieces.parent[i] == i && pieces.size[i] == 1
		statuses[i] = summary{s.Settled || alone && s.Mail.CaughtUp, s.Landmark, s.Fields, s.LandmarkDigest}
	})

	// In each piece, the nodes that hold the most common view count as settled.
	votes, most := map[view]int{}, map[int]int{}
	var up, agreed, fields int
	for i, status := range statuses {
		if n.stations[i].state != running {
			continue
		}
		up++
		fields += status.fields
		if status.landmark {
			p.Landmarks++
		}
		if v := (view{pieces.find(i), status.digest}); status.settled {
			if votes[v]++; votes[v] > most[v.piece] {
				most[v.piece]++
				agreed++
			}
		}
	}
	if up == 0 {
		return Progress{Settled: 1}
	}
	p.Settled, p.FieldsMean = float64(agreed)/float64(up), float64(fields)/float64(up)
	return p
}

func (s *station) status() node.Status {
	if s.node == nil {
		return node.Status{}
	}
	return s.node.Status()
}
