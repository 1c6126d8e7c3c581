package sim

import (
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// SoFar is what the clients have recorded of a scenario that is playing. It is valid until the network next runs.
func (n *Network) SoFar() *history.History {
	return n.play.recorder.Finish(n.now-n.play.origin, history.Measures{})
}

// CutShort is like Finish, but leaves out the rows that have yet to come. It returns the scenario that was played.
func (n *Network) CutShort() (*scenario.Scenario, *history.History) {
	p, played := n.play, *n.scenario
	p.unanswered.Add(int64(p.row - len(played.Traffic)))
	played.Traffic, p.Scenario = played.Traffic[:p.row], &played
	p.recorder.Shorten(&played)
	return &played, n.Finish()
}
