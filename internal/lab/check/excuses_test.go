package check

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Each excuse is tried just within what it is for, and past that.

func TestAShortageThatWasMadeGoodGivesNoDoubt(t *testing.T) {
	for freed, want := range map[float64][]string{190: nil, 20: {"false_status"}} {
		r := line(3)
		r.h.End = sec(300)
		r.fault(10, scenario.FillDisk, 1)
		r.fault(freed, scenario.FreeDisk, 1)
		r.outage(scenario.Cut, 1, 195, 202)
		r.loseDisk(scenario.Wipe, 2, 201)
		r.send(194, 0, 2).state(210, history.Unknown)
		if j := r.expect(t, want...); want == nil && (j.Counts[report.UnknownForLackOfRoom] != 1 || !slices.Equal(j.LimitsMet(), []report.Limit{report.LostHistory})) {
			t.Error(j.Verdict())
		}
	}
}

// The flood's queue is empty at 70 s.
func TestAFloodExcusesNoWaitThatOutlastsItByMinutes(t *testing.T) {
	for arrives, want := range map[float64][]string{360: nil, 400: {"late_resume"}} {
		r := thinBridge()
		for range 40 {
			r.send(40, 0, 3).sized(1000).deadline(1000).deliver(80)
		}
		r.send(41, 0, 3).deadline(1000).deliver(arrives)
		r.expect(t, want...)
	}
}

func TestABacklogThatHasArrivedExcusesNoRefusal(t *testing.T) {
	for arrives, want := range map[float64][]string{130: nil, 103: {"late_resume"}} {
		r := thinBridge()
		r.s.Links[1].KbitPerS = 48
		r.outage(scenario.Cut, 1, 1, 100)
		for range 8 { // two seconds of the bridge
			r.send(10, 0, 3).sized(1000).deadline(1000).deliver(arrives)
		}
		r.offer(131, 4, 3, history.Busy).sized(3000)
		r.expect(t, want...)
	}
}

// Each letter takes 5 s of the bridge, so the two senders' first ones need 10 s.
func TestABacklogOfLargeLettersMustBeginToMoveToo(t *testing.T) {
	for first, want := range map[float64][]string{139: nil, 141: {"late_resume", "late_resume"}} {
		r := thinBridge()
		r.outage(scenario.Cut, 1, 1, 100)
		for i := range 40 {
			r.send(float64(10+i), 4*(i%2), 3).sized(5000).deadline(1000).deliver(first + float64(i))
		}
		r.expect(t, want...)
	}
}

func TestWhatHadNoRoomAtAnyFriendIsErased(t *testing.T) {
	// At 21 s a node whose only friend is full loses its disk, and with it what it wrote at 1 s.
	wipe := func(r run, node int) letter {
		r.fault(0, scenario.FillDisk, 1)
		r.loseDisk(scenario.Wipe, node, 20)
		r.h.Measures.Disks = &history.Disks{Erasures: []history.Erasure{{Node: node, At: sec(21), First: sec(1), Last: sec(1)}}}
		return r.send(1, 0, 2).deadline(5)
	}
	late := func(l letter) { l.state(6, history.Unconfirmed).state(7, history.Delivered) }
	runCases(t, map[string]func(run){
		"lost false_status: delivered after its deadline": func(r run) { late(wipe(r, 2)) },
		"lost false_status: seen only once there was room again": func(r run) {
			r.h.End = sec(300)
			r.fault(22, scenario.FreeDisk, 1)
			r.h.Clients = scenario.NoClient
			wipe(r, 2).state(57, history.Unconfirmed).state(57, history.Delivered)
		},
		"lost false_status: delivered before that": func(r run) { wipe(r, 2).state(2, history.Delivered) },
		"lost false_status: a disk still had it":   func(r run) { late(wipe(r, 2)); r.h.Measures.Disks.Erasures = nil },
		"ok: the outcome of a letter that arrived": func(r run) { wipe(r, 0).deadline(25).read(2) },
		"lost: a letter that had not, with a copy": func(r run) { wipe(r, 0).deadline(25) },
	})
}

// The sender's old disk is from just after its 202. The letter had arrived, and was trimmed once it had an outcome.
func TestAnOldDiskMayLackTheOutcomeThatReplacedALetter(t *testing.T) {
	rollBack := func(r run, friends bool, found ...history.Erasure) {
		r.send(1, 1, 3).deadline(25).read(2)
		r.fault(1.5, scenario.Snapshot, 1)
		r.loseDisk(scenario.Rollback, 1, 10)
		if friends {
			r.loseDisk(scenario.Wipe, 0, 10)
			r.loseDisk(scenario.Wipe, 2, 10)
		}
		r.h.Measures.Disks = &history.Disks{Erasures: found}
	}
	gone := history.Erasure{Node: 1, At: sec(11), First: sec(1), Last: sec(2)}
	for name, c := range map[string]struct {
		friends bool
		found   []history.Erasure
		want    []string
	}{
		"all its copies went":          {true, []history.Erasure{gone}, nil},
		"some disk had it":             {true, nil, []string{"false_status"}},
		"friends should have had them": {false, []history.Erasure{gone}, []string{"false_status"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := line(4)
			rollBack(r, c.friends, c.found...)
			r.expect(t, c.want...)
		})
	}
}

// The sender dies at 100 s, or loses its disk with its only friend's. A client that looks only afterwards is told nothing.
func TestAnUnknownLetterMayBeGoneBeforeAnyClientLooks(t *testing.T) {
	for name, c := range map[string]struct {
		clients scenario.Clients
		doubt   bool
		want    []string
	}{
		"its destination was in doubt": {scenario.NoClient, true, nil},
		"it was not":                   {scenario.NoClient, false, []string{"late_resume"}},
		"a client was looking":         {scenario.WithCursor, true, []string{"late_resume"}},
	} {
		for _, dies := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				r := line(4)
				r.h.End, r.h.Clients = sec(300), c.clients
				r.send(1, 0, 3).deadline(1000)
				r.loseDisk(scenario.Wipe, 3, 1)
				if c.doubt {
					r.loseDisk(scenario.Wipe, 2, 1)
				}
				if dies {
					r.fault(100, scenario.Kill, 0)
				} else {
					r.loseDisk(scenario.Wipe, 0, 100)
					r.loseDisk(scenario.Wipe, 1, 100)
				}
				r.expect(t, c.want...)
			})
		}
	}
}
