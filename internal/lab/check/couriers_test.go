package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func (r run) entrust(at float64, asks bool) letter {
	l := r.send(at, 0, 2).deadline(1000)
	r.s.Traffic[l.row].Couriers = asks
	return l
}

// Node 0 writes at 40 s and goes off at a time. Node 2 is then on from 80 s to 120 s, and node 0 again from 130 s.
func TestWhatACourierOwes(t *testing.T) {
	turns := func(r run, leaves float64, asks bool) letter {
		r.outage(scenario.Kill, 2, 0, 80)
		r.outage(scenario.Kill, 0, leaves, 130)
		r.fault(120, scenario.Kill, 2)
		return r.entrust(40, asks)
	}
	runCases(t, map[string]func(run){
		"ok: both ways in time":             func(r run) { turns(r, 76, true).read(110).state(160, history.Delivered) },
		"late_resume: the letter is late":   func(r run) { turns(r, 76, true).read(110.1).state(131, history.Delivered) },
		"late_resume: it never comes":       func(r run) { turns(r, 76, true) },
		"false_status: its receipt is late": func(r run) { turns(r, 76, true).read(81).state(160.1, history.Delivered) },
		"ok: it did not ask":                func(r run) { turns(r, 76, false) },
		"ok: its sender left too soon":      func(r run) { turns(r, 74, true) },
		"ok: an earlier one did not ask":    func(r run) { r.entrust(39, false); turns(r, 76, true) },
		"ok: the courier is full":           func(r run) { r.fault(1, scenario.FillDisk, 1); turns(r, 76, true) },
	})
}

func TestWhatACourierExcuses(t *testing.T) {
	lostBefore := func(r run, asks, apart bool) {
		r.loseDisk(scenario.Wipe, 2, 10)
		if r.s.Faults[len(r.s.Faults)-1].Backup = true; apart {
			r.outage(scenario.Kill, 2, 90, 120)
		}
		r.entrust(100, asks).state(125, history.Unknown)
	}
	noFriendWrites := func(r run, asks bool, arrives float64) {
		for _, friend := range []int{1, 3} {
			r.fault(1, scenario.FailDisk, friend)
			r.fault(100, scenario.MendDisk, friend)
		}
		r.entrust(10, asks).deliver(arrives)
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: unknown for an era that had ended":           func(r run) { lostBefore(r, true, true) },
		"false_status: it had heard of the new one":       func(r run) { r.entrust(80, false).deliver(81); lostBefore(r, true, true) },
		"false_status: no courier was in reach":           func(r run) { r.outage(scenario.Kill, 1, 60, 126); lostBefore(r, true, true) },
		"false_status: it did not ask":                    func(r run) { lostBefore(r, false, true) },
		"false_status: the ends were together":            func(r run) { lostBefore(r, true, false) },
		"late_resume: a wait for a friend that can write": func(r run) { noFriendWrites(r, true, 101) },
		"late_resume: it did not ask either":              func(r run) { noFriendWrites(r, false, 101) },
	}))
}
