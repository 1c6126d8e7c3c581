package scenario

import "fmt"

// A State follows a sequence of faults, and knows which of them are possible.
type State struct {
	nodes                       []Node
	links                       []Link
	cut                         []bool
	killed, paused, snapshotted []bool
}

// NewState starts with every node running and every link whole.
func (s *Scenario) NewState() *State {
	n := len(s.Nodes)
	return &State{s.Nodes, s.Links, make([]bool, len(s.Links)), make([]bool, n), make([]bool, n), make([]bool, n)}
}

// Apply takes the next fault. One that changes nothing, such as a second cut of a link, is not an error.
func (s *State) Apply(f Fault) (changed bool, err error) {
	v := f.Target
	set := func(flag *bool, to bool) (bool, error) {
		changed, *flag = *flag != to, to
		return changed, nil
	}
	switch f.Action {
	case Cut, Restore:
		return set(&s.cut[v], f.Action == Cut)
	case Kill:
		s.paused[v] = false
		return set(&s.killed[v], true)
	case Start:
		return set(&s.killed[v], false)
	case Pause, Resume:
		return set(&s.paused[v], f.Action == Pause && !s.killed[v])
	case Snapshot:
		if s.killed[v] {
			return false, fmt.Errorf("snapshot needs a running node, but %s is killed", s.nodes[v].Name)
		}
		s.snapshotted[v] = true
	case Unfriend, Befriend:
		for side, end := range s.links[v].Ends() {
			if f.Way.From(side) && s.paused[end] {
				return false, fmt.Errorf("%s needs a node that is not paused, but %s is", f.Action, s.nodes[end].Name)
			}
		}
	case GiveUp:
		if s.killed[v] || s.paused[v] {
			return false, fmt.Errorf("give-up needs a running node, but %s is killed or paused", s.nodes[v].Name)
		}
	case Rollback, RollbackImage, Wipe, Damage:
		if !s.killed[v] {
			return false, fmt.Errorf("%s needs a killed node, but %s is not killed", f.Action, s.nodes[v].Name)
		}
		if (f.Action == Rollback || f.Action == RollbackImage) && !s.snapshotted[v] {
			return false, fmt.Errorf("%s needs an earlier snapshot of %s", f.Action, s.nodes[v].Name)
		}
	}
	return true, nil
}
