package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestASecondReaderMissesOnlyALetterThatNoDiskHas(t *testing.T) {
	missed := func(erasures ...history.Erasure) func(run) {
		return func(r run) {
			r.h.Clients, r.h.Measures.Disks = scenario.TwoReaders, &history.Disks{Erasures: erasures}
			r.fault(10, scenario.FailDisk, 1)
			r.loseDisk(scenario.Damage, 2, 20)
			r.send(18, 0, 2).read(19).state(25, history.Unknown)
		}
	}
	runCases(t, map[string]func(run){
		"ok: damage took its only copy": missed(history.Erasure{Node: 2, At: sec(21), First: sec(18), Last: sec(19)}),
		"lost: it took another record":  missed(),
	})
}

// The only friend with a copy is given up at 20 s, and is back at 60 s.
func TestAnOutcomeThatAFriendBringsBackIsDueWithItsReturn(t *testing.T) {
	comes := func(at float64, givenUp bool) func(run) {
		return func(r run) {
			r.link(0, 2, 250)
			r.outage(scenario.Cut, 2, 0, 12)
			r.outage(scenario.Cut, 1, 0, 60)
			r.outage(scenario.Cut, 0, 9, 60)
			if r.loseDisk(scenario.Wipe, 0, 10); givenUp {
				r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(20), Action: scenario.GiveUp, Target: 0, Link: 0})
			}
			r.send(5, 0, 2).deadline(20).state(at, history.Expired)
		}
	}
	runCases(t, map[string]func(run){
		"ok: soon after":                    comes(70, true),
		"false_status: long after":          comes(95, true),
		"false_status: it was not given up": comes(95, false),
	})
}

func TestAFriendThatAddsANodeAgainCastsDoubtOnlyUntilItIsRefilled(t *testing.T) {
	addedAt := func(at float64) func(run) {
		return func(r run) {
			r.link(0, 2, 250)
			r.fault(5, scenario.Unfriend, 1)
			r.fault(at, scenario.Befriend, 1)
			r.loseDisk(scenario.Wipe, 2, 101)
			r.send(100, 0, 2).state(110, history.Unknown)
		}
	}
	runCases(t, map[string]func(run){"ok: just before the loss": addedAt(99), "false_status: long before": addedAt(50)})
}
