package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Node 0 writes to node 2 at 100 s. Node 1 is a friend of both, and node 3 of the destination alone.
func TestUnknownAfterTwoBlindCatchUps(t *testing.T) {
	type story struct{ restart, senderLost, destinationLost float64 } // 0 for never
	with := func(s story, friend int) func(run) {
		return func(r run) {
			if s.restart != 0 {
				r.outage(scenario.Kill, friend, s.restart, s.restart+1)
			}
			for node, at := range []float64{s.senderLost, 0, s.destinationLost} {
				if at != 0 {
					r.loseDisk(scenario.Wipe, node, at)
				}
			}
			r.send(100, 0, 2).deadline(10).state(110, history.Unknown)
		}
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: both lose disks as their friend restarts":        with(story{101, 101, 101}, 1),
		"false_status: no friend has restarted":               with(story{0, 101, 101}, 1),
		"false_status: only the destination's has":            with(story{101, 101, 101}, 3),
		"false_status: the restart was made good":             with(story{20, 101, 101}, 1),
		"false_status: the sender has kept its disk":          with(story{101, 0, 101}, 1),
		"false_status: the destination has kept its disk":     with(story{101, 101, 0}, 1),
		"false_status: the sender's loss is before the offer": with(story{95, 95, 101}, 1),
		"ok: no clock shows the other to be":                  func(r run) { r.outage(scenario.Kill, 3, 10, 11); with(story{101, 101, 10}, 1)(r) },
		"false_status: the other was not blind":               with(story{101, 101, 10}, 1),
		"false_status: one lost disk, and mail to itself": func(r run) {
			r.outage(scenario.Kill, 1, 101, 102)
			r.loseDisk(scenario.Wipe, 0, 101)
			r.send(100, 0, 0).deadline(10).state(110, history.Unknown)
		},
		"false_status: a friend that has run on shows it": func(r run) {
			r.link(0, 3, 250)
			r.outage(scenario.Kill, 3, 10, 11)
			with(story{101, 101, 10}, 1)(r)
		},
	}))
}

func TestUnknownAfterARestore(t *testing.T) {
	restoredAt := func(r run, at float64) {
		r.loseDisk(scenario.Wipe, 2, at)
		r.s.Faults[len(r.s.Faults)-1].Backup = true
		r.send(100, 0, 2).deadline(10).state(110, history.Unknown)
	}
	runCases(t, withLeaf(map[string]func(run){
		"ok: the letter may have left":      func(r run) { restoredAt(r, 101) },
		"false_status: it cannot have left": func(r run) { r.outage(scenario.Cut, 0, 99, 105); restoredAt(r, 101) },
		"false_status: it is from after":    func(r run) { restoredAt(r, 90) },
	}))
}

func TestUnknownForALetterThatComesBackAfterABlindCatchUp(t *testing.T) {
	with := func(restart, later bool) func(run) {
		return func(r run) {
			r.outage(scenario.Cut, 0, 99, 104)
			r.fault(100.5, scenario.Snapshot, 0)
			r.loseDisk(scenario.Wipe, 0, 101)
			if r.loseDisk(scenario.Rollback, 0, 106); restart {
				r.outage(scenario.Kill, 1, 101, 102)
			}
			if r.send(100, 0, 2).deadline(10).state(110, history.Unknown); later {
				r.send(104, 0, 2).deliver(105)
			}
		}
	}
	runCases(t, map[string]func(run){
		"ok: later mail has passed it":          with(true, true),
		"false_status: none has":                with(true, false),
		"false_status: no friend has restarted": with(false, true),
	})
}

func TestAnEarlyFailureAfterAForgottenTerm(t *testing.T) {
	with := func(restart float64, fails bool, slow ...int) func(run) {
		return func(r run) {
			if fails {
				r.outage(scenario.FailDisk, 1, 80, 99)
			}
			r.loseDisk(scenario.Wipe, 0, 85)
			r.outage(scenario.Kill, 1, 95, 96)
			r.loseDisk(scenario.Wipe, 0, 95)
			for _, node := range slow {
				r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(94), Action: scenario.StepClock, Target: node, Detail: scenario.Detail{Step: -sec(60)}})
			}
			r.send(90, 0, 2).deliver(91)
			r.outage(scenario.Kill, 0, restart, restart+0.1)
			r.send(100, 0, 2).deadline(20).state(101, history.Expired)
		}
	}
	runCases(t, map[string]func(run){
		"ok: all clocks have gone back":       with(100.5, true, 0, 1),
		"false_status: no restart since":      with(99.5, true, 0, 1),
		"false_status: only the node's has":   with(100.5, true, 0),
		"false_status: only the friend's has": with(100.5, true, 1),
		"false_status: the friend stored it":  with(100.5, false, 0, 1),
	})
}

func TestAKeyThatOnlyTwoLostDisksKnew(t *testing.T) {
	with := func(failsUntil float64, lost ...int) func(run) {
		return func(r run) {
			r.outage(scenario.FailDisk, 1, 50, failsUntil)
			r.outage(scenario.Cut, 0, 101.5, 105)
			for _, node := range lost {
				r.loseDisk(scenario.Wipe, node, 103)
			}
			r.send(100, 0, 2).deadline(5).deliver(101).call(110, history.Repeat, history.Accepted, 1).state(116, history.Expired)
			r.h.Offers[0].Copies = 1
		}
	}
	runCases(t, map[string]func(run){
		"ok: its repeat expires":                     with(108, 0, 2),
		"false_status: the friend was mended first":  with(102, 0, 2),
		"false_status: the destination has its disk": with(108, 0),
		"false_status: a damaged disk still has it": func(r run) {
			r.loseDisk(scenario.Damage, 2, 103)
			r.h.Measures.Disks = &history.Disks{Erasures: []history.Erasure{{Node: 0, At: sec(104), First: sec(100), Last: sec(102)}}}
			with(108, 0)(r)
		},
		"false_status: the sender has its disk": with(108, 2),
	})
}
