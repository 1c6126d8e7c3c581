package sim

import (
	"cmp"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// plainFaults are the actions on a node that have no detail.
var plainFaults = map[scenario.Action]func(*Network, identity.Name){
	scenario.Start: (*Network).Start, scenario.Pause: (*Network).Pause, scenario.Resume: (*Network).Resume,
	scenario.Snapshot: (*Network).Snapshot, scenario.Rollback: (*Network).Rollback,
	scenario.RollbackImage: (*Network).RollbackImage, scenario.Move: (*Network).Move,
}

// applyFault plays the scenario's next fault.
func (p *play) applyFault() {
	f := p.Faults[p.fault]
	p.fault++
	switch {
	case f.Action == scenario.Unfriend:
		p.unfriend(f)
	case f.Action.OnLink():
		p.net.strikeLink(p.net.links[f.Target], f)
	case f.Action.LosesDisk() || f.Action == scenario.GiveUp:
		p.strikeDisk(p.net.stations[f.Target], f)
	default:
		p.net.strikeNode(p.net.stations[f.Target], f)
	}
}

func (n *Network) strikeNode(s *station, f scenario.Fault) {
	switch f.Action {
	case scenario.Kill:
		if f.PowerCut {
			n.CutPower(s.name)
		} else {
			n.Kill(s.name)
		}
	case scenario.Wipe:
		n.Wipe(s.name)
		s.origin.Restored = f.Backup
	case scenario.Damage:
		n.Damage(s.name, func(string, uint64) bool { return s.dice.Float64() < f.Share })
	case scenario.FillDisk, scenario.FreeDisk:
		n.SetDiskFull(s.name, f.Action == scenario.FillDisk)
	case scenario.FailDisk, scenario.MendDisk:
		n.SetDiskFailing(s.name, f.Action == scenario.FailDisk && !f.Hangs)
		n.SetDiskHung(s.name, f.Hangs)
		s.failsUnseen = f.Unseen
	case scenario.GiveUp:
		if err := n.GiveUp(s.name, n.stations[n.scenario.Links[f.Link].Other(s.index)].name); err != nil {
			s.Say("it refuses the give-up: " + err.Error())
		}
	case scenario.StepClock:
		n.StepClock(s.name, f.Step)
	case scenario.Neglect, scenario.Attend:
		n.IgnoreInbox(s.name, f.Action == scenario.Neglect)
	default:
		plainFaults[f.Action](n, s.name)
	}
}

func (n *Network) strikeLink(l *duplex, f scenario.Fault) {
	for side := range l.ends {
		from, to, meant := l.ends[side].name, l.ends[1-side].name, f.Way.From(side)
		switch f.Action {
		case scenario.Unfriend, scenario.Befriend:
			if meant {
				n.setFriend(from, to, f.Action == scenario.Befriend)
			}
		case scenario.Cut, scenario.Restore:
			n.setCut(from, to, meant && f.Action == scenario.Cut)
		default: // each disturbance replaces the last, in both directions
			conditions := l.Conditions
			if a := f.Air; meant && f.Action == scenario.Disturb {
				conditions = radio.Conditions{
					Delay: a.Delay, KbitPerS: cmp.Or(a.KbitPerS, l.KbitPerS), Buffer: a.Buffer, Loss: a.Loss, Duplicate: a.Duplicate, Reorder: a.Reorder, Hold: a.Hold,
				}
			}
			n.ChangeOneWay(from, to, func(c *radio.Conditions) { *c = conditions })
		}
	}
}
