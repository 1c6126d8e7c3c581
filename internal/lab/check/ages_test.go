package check

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestAnAgeIsRightUnlessItSaysOtherwise(t *testing.T) {
	aged := func(r run, age float64) {
		r.send(1, 0, 2).deliver(11, func(read *history.Read) { read.Age = sec(age) })
	}
	flagged := func(r run, age float64, as history.Accuracy) {
		r.send(1, 0, 2).deliver(11, func(read *history.Read) { read.Age, read.AgeIs = sec(age), as })
	}
	stepWhileOff := func(r run) { r.outage(scenario.Kill, 0, 3, 9); r.step(4, 0, time.Minute) }
	stepUnseen := func(r run) { stepWhileOff(r); r.outage(scenario.Kill, 1, 3, 9) }
	delay := func(r run, from, to float64) {
		r.outage(scenario.Disturb, 0, from, to)
		r.s.Faults[len(r.s.Faults)-2].Air.Delay = 6 * time.Second
	}
	runCases(t, map[string]func(run){
		"ok: nearly right":                 func(r run) { aged(r, 9.5) },
		"false_status: too young":          func(r run) { aged(r, 8) },
		"false_status: too old":            func(r run) { aged(r, 12) },
		"false_status: only a restart":     func(r run) { r.outage(scenario.Kill, 0, 3, 9); aged(r, 4) },
		"false_status: a relay's clock":    func(r run) { r.step(2, 1, time.Hour); aged(r, 8) },
		"false_status: an end's clock":     func(r run) { r.step(0, 2, time.Hour); aged(r, 8) },
		"false_status: it follows a step":  func(r run) { r.step(2, 0, time.Hour); aged(r, 3610) },
		"false_status: more than the step": func(r run) { stepWhileOff(r); r.outage(scenario.Kill, 1, 3, 9); aged(r, 80) },
		"false_status: a step after it": func(r run) {
			r.outage(scenario.Kill, 0, 3, 9)
			r.outage(scenario.Kill, 1, 3, 9)
			r.outage(scenario.Kill, 0, 20, 25)
			r.step(21, 0, time.Minute)
			aged(r, 70)
		},
		"false_status: a friend stayed on":          func(r run) { stepWhileOff(r); aged(r, 70) },
		"false_status: its friend was off too":      func(r run) { stepWhileOff(r); r.outage(scenario.Kill, 1, 3, 9); aged(r, 70) },
		"false_status: its friend came late":        func(r run) { stepWhileOff(r); r.outage(scenario.Cut, 0, 3, 10); aged(r, 70) },
		"ok: an estimate":                           func(r run) { stepUnseen(r); flagged(r, 70, history.Estimated) },
		"false_status: an estimate beyond the step": func(r run) { stepUnseen(r); flagged(r, 80, history.Estimated) },
		"false_status: an estimate beside a friend": func(r run) { stepWhileOff(r); flagged(r, 70, history.Estimated) },
		"false_status: at least, beside a friend":   func(r run) { stepWhileOff(r); flagged(r, 4, history.AtLeast) },
		"false_status: an estimate with no cause":   func(r run) { flagged(r, 12, history.Estimated) },
		"false_status: at least, with no cause":     func(r run) { flagged(r, 4, history.AtLeast) },
		"ok: an estimate across a slow link":        func(r run) { delay(r, 0, 9); flagged(r, 13, history.Estimated) },
		"false_status: that link was calm again":    func(r run) { delay(r, 0, 0.5); flagged(r, 13, history.Estimated) },
		"false_status: at least, beyond its delay":  func(r run) { delay(r, 0, 9); flagged(r, 4, history.AtLeast) },
		"ok: at least":                         func(r run) { stepUnseen(r); flagged(r, 4, history.AtLeast) },
		"false_status: at least, and too high": func(r run) { stepUnseen(r); flagged(r, 70, history.AtLeast) },
	})
}
