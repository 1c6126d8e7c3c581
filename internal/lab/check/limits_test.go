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

func TestAFriendThatAddsANodeAgainCastsNoDoubt(t *testing.T) {
	addedAt := func(at float64) func(run) {
		return func(r run) {
			r.link(0, 2, 250)
			r.fault(5, scenario.Unfriend, 1)
			r.fault(at, scenario.Befriend, 1)
			r.loseDisk(scenario.Wipe, 2, 101)
			r.send(100, 0, 2).state(110, history.Unknown)
		}
	}
	runCases(t, map[string]func(run){"false_status: just before the loss": addedAt(99), "false_status: long before": addedAt(50)})
}

// Node 1 and its friend 0 lose their disks at 10 s. That friend is put back at 60 s, and the other is off until 100 s.
func TestAFailureWaitsForTheCatchUpThatAFriendsOldDiskBegins(t *testing.T) {
	comes := func(at float64, lost []int, more ...func(run)) func(run) {
		return func(r run) {
			r.fault(5, scenario.Snapshot, 0)
			for _, node := range lost {
				r.loseDisk(scenario.Wipe, node, 10)
			}
			r.loseDisk(scenario.Rollback, 0, 60)
			r.outage(scenario.Kill, 2, 55, 100)
			r.send(59, 1, 2).deadline(10).state(at, history.Expired)
			for _, also := range more {
				also(r)
			}
		}
	}
	both := []int{0, 1}
	runCases(t, map[string]func(run){
		"ok: once it could catch up":                  comes(125, both),
		"false_status: long after":                    comes(140, both),
		"false_status: it had lost nothing":           comes(125, both[:1]),
		"false_status: it had had that friend's copy": comes(125, both[1:]),
		"false_status: it accepted mail meanwhile":    comes(125, both, func(r run) { r.send(80, 1, 0).deliver(81) }),
	})
}

// Node 0 has one friend. It loses its disk at 10 s and at 100 s, and writes after each.
func TestOnlyAFriendsImageFromBeforeADoubtExcusesALowNumber(t *testing.T) {
	fails := func(snapshot float64, doubt bool, putBack scenario.Action, restart float64) func(run) {
		return func(r run) {
			r.fault(snapshot, scenario.Snapshot, 1)
			if r.loseDisk(scenario.Wipe, 0, 10); doubt {
				r.loseDisk(scenario.Wipe, 1, 10)
			}
			r.loseDisk(scenario.Wipe, 0, 100)
			r.loseDisk(putBack, 1, 100)
			r.send(60, 0, 2).deliver(61)
			r.outage(scenario.Kill, 0, restart, restart+0.1)
			r.send(150, 0, 2).state(151, history.Expired)
		}
	}
	runCases(t, map[string]func(run){
		"false_status late_resume: no restart since":      fails(5, true, scenario.RollbackImage, 110),
		"ok: the image hides it":                          fails(5, true, scenario.RollbackImage, 150.5),
		"false_status late_resume: the image is later":    fails(50, true, scenario.RollbackImage, 150.5),
		"false_status late_resume: there was no doubt":    fails(5, false, scenario.RollbackImage, 150.5),
		"false_status late_resume: the friend has a sign": fails(5, true, scenario.Rollback, 150.5),
	})
}

func TestAnExpiredMessageMayArriveOnlyIfItIsRepeatedAfterEveryDiskIsLost(t *testing.T) {
	after := func(repeated bool, lost ...int) func(run) {
		return func(r run) {
			r.outage(scenario.Cut, 1, 0, 2.5)
			r.wipe(lost...)
			l := r.send(1, 0, 2).deadline(1).state(2.8, history.Expired)
			if repeated {
				l.call(9, history.Repeat, history.Accepted, 1)
			}
			l.deliver(9.5)
		}
	}
	runCases(t, map[string]func(run){
		"ok: all are": after(true, 0, 1, 2),
		"false_status false_status: it is not repeated":        after(false, 0, 1, 2),
		"false_status false_status: the destination's is left": after(true, 0, 1),
		"false_status false_status: the friend's is left":      after(true, 0, 2),
		"false_status false_status: the sender's is left":      after(true, 1, 2),
		"false_status false_status: the friend's was filled again": func(r run) {
			r.outage(scenario.Cut, 1, 0, 2.5)
			r.wipe(0, 1)
			r.loseDisk(scenario.Wipe, 2, 100)
			l := r.send(1, 0, 2).deadline(1).state(2.8, history.Expired)
			l.call(109, history.Repeat, history.Accepted, 1)
			l.deliver(109.5)
		},
		"false_status false_status: the destination's was filled again": func(r run) {
			r.outage(scenario.Cut, 1, 0, 2.5)
			r.wipe(2)
			r.loseDisk(scenario.Wipe, 0, 100)
			r.loseDisk(scenario.Wipe, 1, 100)
			l := r.send(1, 0, 2).deadline(1).state(2.8, history.Expired)
			l.call(109, history.Repeat, history.Accepted, 1)
			l.deliver(109.5)
		},
	})
}

func TestAnOutcomeIsDueOnceTheOnlyDiskWithItsLetterIsBack(t *testing.T) {
	back := func(copied, told float64, lost ...int) func(run) {
		return func(r run) {
			r.fault(0, scenario.Cut, 1)
			r.fault(copied, scenario.Snapshot, 0)
			r.wipe(lost...)
			r.loseDisk(scenario.Rollback, 0, 60)
			r.send(1, 0, 2).deadline(10).state(told, history.Unconfirmed)
		}
	}
	runCases(t, map[string]func(run){
		"ok: it comes with the disk":           back(2, 63, 0, 1),
		"false_status: it comes long after":    back(2, 100, 0, 1),
		"false_status: it comes before":        back(2, 50, 0, 1),
		"false_status: the friend had a copy":  back(2, 63, 0),
		"false_status: it was copied too late": back(20, 63, 0, 1),
		"false_status: that disk lacks it":     back(0.5, 63, 0, 1),
	})
}
