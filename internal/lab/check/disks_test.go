package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestTheDisksSayWhatWasErased(t *testing.T) {
	// Node 1 accepts a letter at 5 s, for a name that is out of reach. At 11 s it loses its disk.
	sent := func(r run, copies int, found ...history.Erasure) {
		r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"})
		r.send(5, 1, 3)
		r.loseDisk(scenario.Wipe, 1, 10)
		r.h.Offers[0].Copies, r.h.Measures.Disks = copies, &history.Disks{Erasures: found}
	}
	erased := func(written float64, copies int) history.Erasure {
		return history.Erasure{Node: 1, At: sec(11), First: sec(written), Last: sec(written), Copies: copies}
	}
	alone := func(r run) { r.outage(scenario.Cut, 0, 0, 11); r.outage(scenario.Cut, 1, 0, 11) }
	friendsWiped := func(r run) { r.loseDisk(scenario.Wipe, 0, 10); r.loseDisk(scenario.Wipe, 2, 10) }
	runCases(t, map[string]func(run){
		"ok: no friend was in reach":         func(r run) { alone(r); sent(r, 1, erased(5, 0)) },
		"lost: yet some disk had it":         func(r run) { alone(r); sent(r, 1) },
		"lost: only later mail was erased":   func(r run) { alone(r); sent(r, 1, erased(6, 0)) },
		"lost: it was never copied":          func(r run) { sent(r, 1, erased(5, 0)) },
		"ok: copies went round cut links":    func(r run) { alone(r); friendsWiped(r); sent(r, 3, erased(5, 2)) },
		"lost: fewer than its 202 said went": func(r run) { alone(r); friendsWiped(r); sent(r, 3, erased(5, 1)) },
		"false_status: copies that were not there": func(r run) {
			r.send(1, 0, 2).deliver(2)
			r.h.Measures.Disks = &history.Disks{FalseCopies: []int{0}}
		},
	})
}

func TestAWipedNodeWithNoFriendWaits(t *testing.T) {
	hermit := func(r run) { r.s.Nodes = append(r.s.Nodes, scenario.Node{Name: "n3"}) }
	runCases(t, map[string]func(run){
		"ok: it has none":          func(r run) { hermit(r); r.loseDisk(scenario.Wipe, 3, 1); r.offer(99, 3, 3, history.CatchingUp) },
		"late_resume: it has one":  func(r run) { r.loseDisk(scenario.Wipe, 0, 1); r.offer(99, 0, 0, history.CatchingUp) },
		"late_resume: a mere kill": func(r run) { hermit(r); r.outage(scenario.Kill, 3, 1, 2); r.offer(99, 3, 3, history.CatchingUp) },
	})
}

func TestWhatWasLateWhenItsSenderDiedIsNotNever(t *testing.T) {
	for dies, want := range map[bool]report.Harm{false: report.Stuck, true: report.Late} {
		r := line(3)
		r.h.End = sec(700)
		r.send(1, 0, 2).deadline(5).state(6, history.Unconfirmed)
		if dies {
			r.fault(50, scenario.Kill, 0)
		}
		if j := r.expect(t, "false_status"); j.Harms[want] != 1 {
			t.Error(j.Harms)
		}
	}
}

func TestALateClientMayFindItsNodeClosed(t *testing.T) {
	unseen := func(r run) {
		r.h.Clients = scenario.NoClient
		r.send(1, 0, 2).deadline(1000)
		r.loseDisk(scenario.Wipe, 2, 50)
	}
	runCases(t, map[string]func(run){
		"ok: it still waits for a friend": func(r run) { unseen(r); r.fault(50, scenario.Kill, 1) },
		"late_resume: it has caught up":   unseen,
	})
}

// One machine stops watching outcomes at 150 s and inboxes at 151 s. Another goes on until the run ends, at 200 s.
func TestNothingIsOwedAfterAClientHasStopped(t *testing.T) {
	stops := func(r run, node int) {
		r.h.Measures.Watches = []history.Watch{{Nodes: []int{node}, Outcomes: sec(150), Inboxes: sec(151)}}
	}
	parted := func(r run) letter { r.fault(0, scenario.Cut, 1); return r.send(100, 0, 2) }
	runCases(t, map[string]func(run){
		"ok: the outcome fell due afterwards":       func(r run) { stops(r, 0); parted(r).deadline(48.001) },
		"lost: it fell due before":                  func(r run) { stops(r, 0); parted(r).deadline(48) },
		"lost: only another client had stopped":     func(r run) { stops(r, 2); parted(r).deadline(98) },
		"ok: the arrival fell due afterwards":       func(r run) { stops(r, 2); r.send(121.001, 0, 2) },
		"late_resume: it fell due before":           func(r run) { stops(r, 2); r.send(121, 0, 2) },
		"ok: delivered afterwards":                  func(r run) { stops(r, 2); r.send(140, 0, 2).state(151.001, history.Delivered) },
		"lost false_status: delivered and not read": func(r run) { stops(r, 2); r.send(140, 0, 2).state(151, history.Delivered) },
	})
}
