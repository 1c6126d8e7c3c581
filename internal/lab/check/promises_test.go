package check

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Each case runs on a line of three nodes. Its name starts with the violations that it must cause, or with "ok".
func runCases(t *testing.T, cases map[string]func(r run)) {
	for name, script := range cases {
		t.Run(name, func(t *testing.T) {
			r := line(3)
			script(r)
			keys, _, _ := strings.Cut(strings.TrimPrefix(name, "ok"), ":")
			r.expect(t, strings.Fields(keys)...)
		})
	}
}

func TestInboxes(t *testing.T) {
	runCases(t, map[string]func(run){
		"ok: empty bodies": func(r run) { r.send(1, 0, 2).sized(0).deliver(2); r.send(1, 0, 2).sized(0).deliver(2) },
		"ok: 512 hops":     func(r run) { r.send(1, 0, 2).deliver(2, func(r *history.Read) { r.Hops = 512 }) },
		"ok: a gap":        func(r run) { r.send(1, 0, 2).deadline(1).state(2, history.Expired); r.send(1, 0, 2).deliver(3) },
		"duplicated: after the destination's wipe": func(r run) { r.loseDisk(scenario.Wipe, 2, 5); r.send(1, 0, 2).deliver(2).read(9) },
		"duplicated: under another id":             func(r run) { r.send(1, 0, 2).deliver(2).read(3, func(r *history.Read) { r.ID = 77 }) },
		"misdelivered: wrong sender":               func(r run) { r.send(1, 0, 2).deliver(2, func(r *history.Read) { r.From = history.Stranger }) },
		"misdelivered: never sent":                 func(r run) { r.h.Reads = []history.Read{{Node: 1, ID: 5}} },
		"corrupted: cut short":                     func(r run) { r.send(1, 0, 2).deliver(2, func(r *history.Read) { r.Bytes-- }) },
		"corrupted: another id":                    func(r run) { r.send(1, 0, 2).deliver(2, func(r *history.Read) { r.ID = 77 }) },
		"reordered: a failed message comes after the next": func(r run) {
			first := r.send(1, 0, 2).deadline(1).state(2, history.Unconfirmed)
			r.send(1, 0, 2).deliver(3)
			first.deliver(4)
		},
	})
}

func TestStates(t *testing.T) {
	parted := func(r run) letter { r.fault(0, scenario.Cut, 1); return r.send(1, 0, 2).deadline(10) }
	runCases(t, map[string]func(run){
		"ok: fails at the last moment":     func(r run) { parted(r).state(13, history.Unconfirmed) },
		"ok: pending, deadline ahead":      func(r run) { parted(r).deadline(300) },
		"false_status: fails too late":     func(r run) { parted(r).state(13.001, history.Expired) },
		"false_status: fails too early":    func(r run) { parted(r).state(10.999, history.Expired) },
		"false_status: fails twice":        func(r run) { parted(r).state(11, history.Unconfirmed).state(12, history.Unconfirmed) },
		"false_status: pending again":      func(r run) { parted(r).state(11, history.Unconfirmed).state(12, history.Pending) },
		"false_status: no reason":          func(r run) { parted(r).deadline(300).state(11, history.Garbled) },
		"false_status: unknown, no cause":  func(r run) { parted(r).state(11, history.Unknown) },
		"lost: no outcome":                 func(r run) { parted(r) },
		"lost false_status: never arrived": func(r run) { parted(r).state(2, history.Delivered) },
		"false_status: arrived, no word":   func(r run) { r.send(1, 0, 2).read(2) },
		"false_status: expired, arrived":   func(r run) { r.send(1, 0, 2).deadline(5).state(6, history.Expired).read(9) },
		"false_status: final, then not":    func(r run) { r.send(1, 0, 2).deadline(5).deliver(2).state(6, history.Unconfirmed) },
		"false_status: nobody's outcome":   func(r run) { r.h.Outcomes = []history.Outcome{{ID: 5, State: history.Expired}} },
		"false_status: one id for two":     func(r run) { parted(r).deadline(300); r.send(2, 0, 2).deadline(300); r.h.Offers[1].ID = 1 },
		"false_status: refused, arrived":   func(r run) { r.outage(scenario.Cut, 0, 0, 2); r.offer(1, 0, 2, history.Busy).read(3) },
		"ok: settles in 30 s": func(r run) {
			parted(r).state(11, history.Unconfirmed).state(80, history.Expired)
			r.fault(50, scenario.Restore, 1)
		},
		"false_status: settles late": func(r run) {
			parted(r).state(11, history.Unconfirmed).state(80.001, history.Expired)
			r.fault(50, scenario.Restore, 1)
		},
		"false_status: never settles":      func(r run) { parted(r).state(11, history.Unconfirmed); r.fault(50, scenario.Restore, 1) },
		"ok: fails after a pause":          func(r run) { parted(r).state(42, history.Expired); r.outage(scenario.Pause, 0, 12, 40) },
		"false_status: late after a pause": func(r run) { parted(r).state(42.001, history.Expired); r.outage(scenario.Pause, 0, 12, 40) },
		"ok: the lab resumed it late": func(r run) {
			parted(r).state(43, history.Expired)
			r.outage(scenario.Pause, 0, 12, 40)
			r.h.Applied = []history.Applied{{Fault: 2, At: sec(41)}}
		},
		"ok: catching up":    func(r run) { parted(r).state(72, history.Expired); r.outage(scenario.Kill, 0, 5, 40) },
		"ok: never restarts": func(r run) { parted(r); r.fault(5, scenario.Kill, 0) },
		"false_status: late after it had caught up": func(r run) {
			parted(r).state(47.5, history.Expired)
			r.outage(scenario.Kill, 0, 5, 40)
			r.send(45, 0, 1).deliver(46)
		},
		"ok: in the inbox of a dead node": func(r run) { r.send(1, 0, 2).state(2, history.Delivered); r.fault(2, scenario.Kill, 2) },
		"lost false_status: delivered to a node that was off": func(r run) {
			r.fault(0, scenario.Kill, 2)
			r.send(1, 0, 2).state(2, history.Delivered)
		},
		"false_status: said again after a rollback": func(r run) {
			r.fault(0, scenario.Snapshot, 0)
			r.loseDisk(scenario.Rollback, 0, 5)
			r.send(1, 0, 2).deliver(2).state(9, history.Delivered)
		},
		"false_status: said again after a kill": func(r run) { r.outage(scenario.Kill, 0, 5, 7); r.send(1, 0, 2).deliver(2).state(9, history.Delivered) },
		"ok: answers lost to a kill": func(r run) {
			r.outage(scenario.Kill, 0, 1.001, 50)
			r.offer(1, 0, 2, history.NoAnswer).deliver(55)
			r.offer(1, 0, 2, history.NoAnswer).deadline(5).state(51, history.Expired)
			r.offer(1, 0, 2, history.NoAnswer)
		},
		"duplicated: though its answer was lost": func(r run) {
			r.outage(scenario.Kill, 0, 1.001, 50)
			r.offer(1, 0, 2, history.NoAnswer).read(55).read(56)
		},
		"ok: offered again with its key": func(r run) {
			r.outage(scenario.Kill, 0, 1.001, 50)
			l := r.offer(1, 0, 2, history.NoAnswer).deliver(55)
			r.h.Offers = append(r.h.Offers, history.Offer{At: sec(52), Answered: sec(52), ID: l.id()})
		},
	})
}

// Node 0 confirms a message alone at 5 s, and loses its disk at 100 s.
func TestWhatIsOwedForErasedMail(t *testing.T) {
	alone := func(r run) letter {
		r.fault(0, scenario.Cut, 0)
		r.loseDisk(scenario.Wipe, 0, 100)
		l := r.send(5, 0, 2)
		r.h.Offers[0].Copies = 1
		return l
	}
	runCases(t, map[string]func(run){
		"ok: erased before its deadline":             func(r run) { alone(r) },
		"lost: its outcome was due before":           func(r run) { alone(r).deadline(50) },
		"false_status: an outcome comes, but late":   func(r run) { alone(r).state(150, history.Expired); r.fault(102, scenario.Restore, 0) },
		"false_status: it speaks, so it must settle": func(r run) { alone(r).state(105, history.Unconfirmed); r.fault(110, scenario.Restore, 0) },
		"late_resume: it had 30 s of a path before": func(r run) {
			alone(r)
			r.fault(20, scenario.Restore, 0)
			r.loseDisk(scenario.Wipe, 1, 100)
		},
	})
}

func TestResume(t *testing.T) {
	flood := func(r run, from, to, count int) {
		for range count {
			r.send(40, from, to).sized(60_000).deliver(41) // 2.3 s of a link
		}
	}
	runCases(t, map[string]func(run){
		"ok: arrives at 30 s":              func(r run) { r.outage(scenario.Cut, 0, 0, 20); r.send(1, 0, 2).deliver(50) },
		"late_resume: just after":          func(r run) { r.outage(scenario.Cut, 0, 0, 20); r.send(1, 0, 2).deliver(50.001) },
		"late_resume: failing later":       func(r run) { r.send(1, 0, 2).state(101, history.Expired) },
		"late_resume: pending at the end":  func(r run) { r.send(170, 0, 2) },
		"ok: the run ends first":           func(r run) { r.send(171, 0, 2) },
		"ok: the deadline comes first":     func(r run) { r.send(1, 0, 2).deadline(29).state(30, history.Expired) },
		"ok: a relay restarts":             func(r run) { r.outage(scenario.Kill, 1, 25, 25); r.send(1, 0, 2).deliver(54) },
		"ok: a link loses over half":       func(r run) { r.s.Links[0].Loss = 0.51; r.send(1, 0, 2).state(101, history.Unconfirmed) },
		"late_resume: a link loses half":   func(r run) { r.s.Links[0].Loss = 0.5; r.send(1, 0, 2).deliver(40) },
		"late_resume: refused":             func(r run) { r.offer(1, 0, 2, history.Busy) },
		"late_resume: never answered":      func(r run) { r.offer(1, 0, 2, history.NoAnswer) },
		"ok: refused while catching up":    func(r run) { r.outage(scenario.Kill, 0, 0, 5); r.offer(34, 0, 2, history.CatchingUp) },
		"late_resume: slow to catch up":    func(r run) { r.outage(scenario.Kill, 0, 0, 5); r.offer(35, 0, 2, history.CatchingUp) },
		"ok: refused behind a flood":       func(r run) { flood(r, 0, 2, 1); r.offer(41, 0, 2, history.Busy) },
		"late_resume: after the flood":     func(r run) { flood(r, 0, 2, 1); r.offer(43, 0, 2, history.Busy) },
		"late_resume: against the flood":   func(r run) { flood(r, 0, 2, 9); r.offer(41, 2, 0, history.Busy) },
		"ok: waits behind a flood":         func(r run) { flood(r, 0, 2, 3); r.send(41, 1, 2).deliver(99) },
		"late_resume: behind a large body": func(r run) { flood(r, 0, 2, 1); r.send(41, 1, 2).deliver(99) },
		"ok: always joined, but by no one path": func(r run) {
			r.link(0, 2, 250)
			r.outage(scenario.Cut, 0, 0, 20)
			r.outage(scenario.Cut, 2, 20, 60)
			r.send(1, 0, 2).deliver(49)
		},
	})
}

func TestHopLimitBoundsAPath(t *testing.T) {
	r := line(700)
	r.send(1, 100, 613).state(101, history.Unconfirmed)
	r.send(1, 100, 612).deliver(40)
	if j := r.expect(t, "late_resume"); j.Eligible != 1 || j.Examples[0].Row != 1 {
		t.Errorf("%d eligible; %v", j.Eligible, j.Examples)
	}
}

func TestOnlyTrafficOverAFloodedBridgeIsExempt(t *testing.T) {
	r := line(6)
	for i := range r.s.Links {
		r.s.Links[i].KbitPerS = 20_000
	}
	r.s.Links[2].KbitPerS = 250 // no town or node ends here
	for range 10 {
		r.send(1, 1, 4).sized(60_000).deliver(20)
	}
	r.offer(2, 0, 5, history.Busy)
	r.offer(2, 0, 2, history.Busy)
	if j := r.expect(t, "late_resume"); j.Exempt != 1 || j.Examples[0].To != "n2" {
		t.Errorf("%d exempt; %v", j.Exempt, j.Examples)
	}
}

func TestErased(t *testing.T) {
	// Node 1 has two friends. It sends to node 3, which is out of reach, and then loses its disk.
	for name, c := range map[string]struct {
		erased bool
		faults func(r run)
	}{
		"its friends kept theirs":  {false, func(run) {}},
		"one friend lost its too":  {false, func(r run) { r.loseDisk(scenario.Wipe, 0, 10) }},
		"both friends lost theirs": {true, func(r run) { r.loseDisk(scenario.Wipe, 0, 10); r.loseDisk(scenario.Wipe, 2, 10) }},
		"they lost theirs before":  {false, func(r run) { r.loseDisk(scenario.Wipe, 0, 1); r.loseDisk(scenario.Wipe, 2, 1) }},
		"no friend was in reach": {true, func(r run) {
			r.outage(scenario.Cut, 0, 0, 11)
			r.outage(scenario.Kill, 2, 0, 11)
			r.h.Offers[0].Copies = 1
		}},
		"one was, and lost its too": {true, func(r run) { r.outage(scenario.Cut, 0, 0, 11); r.loseDisk(scenario.Wipe, 2, 10) }},
		"a friend's snapshot has it": {false, func(r run) {
			r.outage(scenario.Cut, 0, 0, 11)
			r.fault(8, scenario.Snapshot, 2)
			r.loseDisk(scenario.Rollback, 2, 10)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := line(4)
			r.fault(0, scenario.Cut, 2)
			r.send(5, 1, 3)
			r.loseDisk(scenario.Wipe, 1, 10)
			c.faults(r)
			if j := r.expect(t, map[bool][]string{false: {"lost"}}[c.erased]...); (j.Erased == 1) != c.erased {
				t.Errorf("erased is %d", j.Erased)
			}
		})
	}
	for bytes, want := range map[int][]string{100: {"lost"}, 20_000: nil} {
		t.Run(fmt.Sprint("one friend is left to take a trim of ", bytes), func(t *testing.T) {
			r := line(4)
			r.fault(0, scenario.Cut, 2)
			r.send(5, 1, 3).sized(bytes)
			r.outage(scenario.FillDisk, 0, 8, 11)
			r.loseDisk(scenario.Wipe, 1, 10)
			r.loseDisk(scenario.Wipe, 2, 10)
			r.h.Offers[0].Copies = 3
			r.expect(t, want...)
		})
	}
	t.Run("a friend who was never in reach lost its disk", func(t *testing.T) {
		r := line(4)
		r.outage(scenario.Cut, 0, 0, 21) // the one keeper is back for 19 s
		r.outage(scenario.Cut, 1, 0, 167)
		r.send(40, 1, 3)
		r.loseDisk(scenario.Wipe, 1, 41)
		r.loseDisk(scenario.Wipe, 2, 165)
		r.expect(t, "lost")
	})
	t.Run("sent while the destination was off", func(t *testing.T) {
		r := line(3)
		r.loseDisk(scenario.Wipe, 2, 6)
		r.send(6.5, 0, 2).deadline(20).state(9, history.Delivered)
		r.expect(t, "lost", "false_status")
	})
	t.Run("the destination can't know", func(t *testing.T) {
		r := line(3)
		r.send(5, 0, 2).state(30, history.Unknown)
		r.loseDisk(scenario.Wipe, 2, 6)
		r.expect(t, "false_status")
		r.loseDisk(scenario.Wipe, 1, 6)
		if j := r.expect(t); j.Erased != 0 || j.Unknown != 1 {
			t.Errorf("%d erased, %d unknown", j.Erased, j.Unknown)
		}
	})
	t.Run("unread at the destination", func(t *testing.T) {
		r := line(3)
		r.send(5, 0, 2).state(6, history.Delivered)
		r.loseDisk(scenario.Wipe, 2, 6)
		r.outage(scenario.Pause, 0, 20, 190)
		r.expect(t, "lost", "false_status")
		r.loseDisk(scenario.Wipe, 1, 6)
		if j := r.expect(t); j.Erased != 1 {
			t.Errorf("erased is %d", j.Erased)
		}
	})
}

// The flood between n0 and n4 fills the link n2-n3. For n1 the narrowest cut is its own link, which is idle.
func TestARowIsExemptAtACutThatOnlyALaterRowLeadsTo(t *testing.T) {
	r := line(5)
	r.s.Links[0] = scenario.Link{A: 0, B: 2, KbitPerS: 100_000}
	r.s.Links[1].KbitPerS, r.s.Links[3].KbitPerS = 100, 100_000
	for range 3 {
		r.send(40, 0, 4).sized(60_000).deliver(45)
	}
	r.offer(41, 1, 4, history.Busy)
	r.offer(41, 4, 1, history.Busy) // the other way
	r.offer(41, 1, 2, history.Busy) // short of the cut
	r.offer(42, 0, 4, history.Busy)
	r.offer(60, 1, 4, history.Busy) // after the queue has drained
	if j := r.expect(t, "late_resume", "late_resume", "late_resume"); j.Exempt != 2 || j.Examples[0].From != "n4" {
		t.Errorf("%d exempt; %v", j.Exempt, j.Examples)
	}
}
