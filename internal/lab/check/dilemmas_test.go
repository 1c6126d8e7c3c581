package check

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func (r run) step(at float64, node int, by time.Duration) {
	r.s.Faults = append(r.s.Faults, scenario.Fault{At: sec(at), Action: scenario.StepClock, Target: node, Detail: scenario.Detail{Step: by}})
}

func (r run) disturb(from, to float64, link int, loss float64) {
	r.outage(scenario.Disturb, link, from, to)
	r.s.Faults[len(r.s.Faults)-2].Air.Loss = loss
}

func TestFaultsThatOnlyTheSimulatorPlays(t *testing.T) {
	parted := func(r run) letter { r.fault(0, scenario.Cut, 1); return r.send(1, 0, 2) }
	runCases(t, map[string]func(run){
		"false_status: a step while running excuses nothing": func(r run) { r.step(10, 0, time.Hour); parted(r).state(11, history.Unconfirmed) },
		"false_status: nor does one long before a kill": func(r run) {
			r.step(10, 0, time.Hour)
			r.outage(scenario.Kill, 0, 20, 21)
			parted(r).state(22, history.Unconfirmed)
		},
		"ok: a step while off looks like time": func(r run) {
			r.outage(scenario.Kill, 0, 20, 22)
			r.step(21, 0, time.Hour)
			parted(r).state(23, history.Unconfirmed)
		},
		"ok: time off does not count if the clock went back": func(r run) {
			r.outage(scenario.Kill, 0, 20, 40)
			r.step(21, 0, -time.Hour)
			parted(r).state(125, history.Unconfirmed)
		},
		"false_status: but running time does": func(r run) {
			r.outage(scenario.Kill, 0, 20, 40)
			r.step(21, 0, -time.Hour)
			parted(r).state(140, history.Unconfirmed)
		},
		"ok: refused for a full disk":          func(r run) { r.outage(scenario.FillDisk, 0, 5, 50); r.offer(40, 0, 2, history.DiskFull) },
		"late_resume: refused long after it":   func(r run) { r.outage(scenario.FillDisk, 0, 5, 50); r.offer(81, 0, 2, history.DiskFull) },
		"late_resume: a full relay must relay": func(r run) { r.outage(scenario.FillDisk, 1, 0, 50); r.send(1, 0, 2).deliver(51) },
		"ok: a client that does not read":      func(r run) { r.outage(scenario.Neglect, 2, 0, 50); r.send(1, 0, 2).deliver(50) },
		"ok: too lossy for a path":             func(r run) { r.disturb(0, 50, 1, 0.51); r.send(1, 0, 2).deliver(51) },
		"late_resume: half is not too lossy":   func(r run) { r.disturb(0, 50, 1, 0.5); r.send(1, 0, 2).deliver(51) },
		"ok: a new address is a new path":      func(r run) { r.fault(20, scenario.Move, 1); r.send(1, 0, 2).deliver(45) },
	})
}

// Each case is a violation to Judge. Its name starts with the key that it is counted under instead, if it is one.
func TestDilemmas(t *testing.T) {
	friendAway := func(r run, friend int) { r.outage(scenario.Kill, friend, 4, 150) }
	restartAfterAnEarlierWipe := func(r run) {
		r.outage(scenario.Kill, 2, 0.1, 0.3)
		r.fault(0.2, scenario.Wipe, 2)
		r.outage(scenario.Kill, 2, 1, 5)
	}
	for name, script := range map[string]func(run){
		"dilemma_unknown: a start with a friend away": func(r run) {
			friendAway(r, 3)
			restartAfterAnEarlierWipe(r)
			r.send(1, 0, 2).state(102, history.Unknown)
		},
		": unknown before the deadline": func(r run) {
			friendAway(r, 3)
			restartAfterAnEarlierWipe(r)
			r.send(1, 0, 2).state(20, history.Unknown)
		},
		": late although the friend is back": func(r run) {
			r.outage(scenario.Kill, 3, 4, 20)
			restartAfterAnEarlierWipe(r)
			r.send(1, 0, 2).deliver(60)
		},
		": stuck although the friend is back": func(r run) {
			r.outage(scenario.Kill, 3, 4, 20)
			restartAfterAnEarlierWipe(r)
			r.send(1, 0, 2).state(102, history.Expired)
		},
		"dilemma_unknown: passed while the friend was away": func(r run) {
			r.outage(scenario.Kill, 3, 4, 20)
			restartAfterAnEarlierWipe(r)
			r.send(1, 0, 2).state(102, history.Expired)
			r.send(15, 0, 2).deliver(19)
		},
		": a start with a friend away, on a disk that was never lost": func(r run) {
			friendAway(r, 3)
			r.outage(scenario.Kill, 2, 1, 5)
			r.send(1, 0, 2).state(102, history.Unknown)
		},
		"dilemma_given_up: another boot's mail came first": func(r run) {
			friendAway(r, 0)
			r.loseDisk(scenario.Wipe, 1, 5)
			r.send(1, 1, 2).deadline(190).state(191.5, history.Expired)
			r.send(30, 1, 2).deliver(31)
		},
		": given up with no other mail": func(r run) {
			friendAway(r, 0)
			r.loseDisk(scenario.Wipe, 1, 5)
			r.outage(scenario.Cut, 1, 0, 155)
			r.send(1, 1, 2).deadline(190).state(191.5, history.Expired)
		},
		": unknown with every friend there": func(r run) { restartAfterAnEarlierWipe(r); r.send(1, 0, 2).state(102, history.Unknown) },
		": unknown long after such a start": func(r run) {
			friendAway(r, 3)
			restartAfterAnEarlierWipe(r)
			r.send(50, 0, 2).state(151, history.Unknown)
		},
		": a start with a friend away, on a disk that is lost only later": func(r run) {
			friendAway(r, 3)
			r.outage(scenario.Kill, 2, 1, 5)
			r.loseDisk(scenario.Wipe, 2, 160)
			r.send(1, 0, 2).state(102, history.Unknown)
		},
		"dilemma_outcome: lost with the disk": func(r run) {
			friendAway(r, 1)
			r.loseDisk(scenario.Wipe, 0, 5)
			r.send(1, 0, 2).deadline(10).deliver(2).state(15, history.Unconfirmed)
		},
		": taken back with the keeper there": func(r run) {
			r.loseDisk(scenario.Wipe, 0, 5)
			r.send(1, 0, 2).deadline(10).deliver(2).state(15, history.Unconfirmed)
		},
		": delivered turns to expired": func(r run) {
			friendAway(r, 1)
			r.loseDisk(scenario.Wipe, 0, 5)
			r.send(1, 0, 2).deadline(10).deliver(2).state(15, history.Expired)
		},
		"dilemma_held: the keeper is away": func(r run) {
			friendAway(r, 0)
			r.loseDisk(scenario.Wipe, 1, 1.1)
			r.send(1, 1, 2).deadline(500).deliver(151)
		},
		": late with the keeper there": func(r run) { r.loseDisk(scenario.Wipe, 1, 1.1); r.send(1, 1, 2).deadline(500).deliver(151) },
		"dilemma_undone: every disk went back": func(r run) {
			r.fault(0, scenario.Snapshot, 3)
			r.loseDisk(scenario.Wipe, 2, 5)
			r.loseDisk(scenario.Rollback, 3, 5)
			r.send(1, 0, 3).deliver(2).read(10)
		},
		": twice though the keeper had it": func(r run) {
			r.fault(0, scenario.Snapshot, 3)
			r.loseDisk(scenario.Rollback, 3, 5)
			r.send(1, 0, 3).deliver(2).read(10)
		},
		"slow_copies: a large message": func(r run) { r.send(1, 0, 2).sized(60_000).deliver(38) },
		": a large one far too late":   func(r run) { r.send(1, 0, 2).sized(60_000).deliver(45) },
		": a small one":                func(r run) { r.send(1, 0, 2).deliver(31.1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := line(4)
			script(r)
			key, _, _ := strings.Cut(name, ":")
			strict := r.judge(t)
			apart, err := JudgeApartFromDilemmas(r.s, r.h)
			if err != nil || strict.Passed() || apart.Passed() != (key != "") || key != "" && apart.Counts[key] != 1 {
				t.Errorf("%v\n%s\n%s%v", err, strict.Verdict(), apart.Verdict(), apart.Counts)
			}
		})
	}
}
