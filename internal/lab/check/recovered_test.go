package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// Mail goes from node 0 to node 2, whose only friend is node 1.

func recovered(r *history.Read) { r.Recovered = true }

func (r run) wipe(nodes ...int) {
	for _, node := range nodes {
		r.loseDisk(scenario.Wipe, node, 3)
	}
}

// putBack gives a node a copy of its disk from before that.
func (r run) putBack(node int, copiedAt float64) {
	r.fault(copiedAt, scenario.Snapshot, node)
	r.loseDisk(scenario.Rollback, node, 10)
}

func (l letter) comesLast(changes ...func(*history.Read)) {
	l.send(8, 0, 2).deliver(9)
	l.deliver(13, changes...)
}

func TestAMarkNeedsFaultsThatExplainIt(t *testing.T) {
	marked := func(r run) { r.send(1, 0, 2).comesLast(recovered) }
	restore := func(r run) { r.wipe(2); r.s.Faults[len(r.s.Faults)-1].Backup = true }
	runCases(t, map[string]func(run){
		"ok: the friend's copy comes back":            func(r run) { r.wipe(1, 2); r.putBack(1, 2); marked(r) },
		"ok: its own disk comes back":                 func(r run) { r.wipe(1, 2); r.putBack(2, 2); marked(r) },
		"reordered: it has no mark":                   func(r run) { r.wipe(1, 2); r.putBack(1, 2); r.send(1, 0, 2).comesLast() },
		"false_status reordered: no fault":            marked,
		"false_status reordered: one disk":            func(r run) { r.wipe(2); r.putBack(2, 2); marked(r) },
		"false_status reordered: the sender's disks":  func(r run) { r.wipe(0, 1); r.putBack(1, 2); marked(r) },
		"false_status reordered: it is from after":    func(r run) { r.wipe(1, 2); r.putBack(1, 2); r.send(7, 0, 2).comesLast(recovered) },
		"false_status reordered: nothing comes back":  func(r run) { r.wipe(1, 2); marked(r) },
		"false_status reordered: the copy is too old": func(r run) { r.wipe(1, 2); r.putBack(1, 0.5); marked(r) },
		"false_status reordered: a whole backup":      func(r run) { restore(r); marked(r) },
		"ok: a backup that lacks a friend": func(r run) {
			r.link(0, 2, 250)
			restore(r)
			r.fault(3, scenario.Unfriend, 1)
			r.fault(12, scenario.Befriend, 1)
			marked(r)
		},
	})
}

func TestAnImageAloneExcusesOnlyTheOrderOfAnOverdueLetter(t *testing.T) {
	onAnImage := func(r run) letter {
		r.link(0, 2, 250)
		r.outage(scenario.Cut, 2, 0, 6)
		r.outage(scenario.Cut, 1, 3, 12)
		r.fault(0.5, scenario.Snapshot, 2)
		r.loseDisk(scenario.RollbackImage, 2, 3)
		return r.send(1, 0, 2)
	}
	runCases(t, map[string]func(run){
		"ok: overdue":        func(r run) { onAnImage(r).deadline(5).state(6, history.Unconfirmed).comesLast(recovered) },
		"reordered: pending": func(r run) { onAnImage(r).comesLast(recovered) },
	})
}

func TestAMarkExcusesNoDouble(t *testing.T) {
	runCases(t, map[string]func(run){"duplicated: though the cursor is full": func(r run) {
		r.wipe(1, 2)
		r.putBack(2, 2)
		first := r.send(1, 0, 2).deliver(8)
		for range 32 {
			r.send(1, 0, 2).deliver(9)
		}
		first.read(100, recovered)
	}})
}

func TestAMarkOnALetterThatItsReaderHasHadNeedsALossWithDoubt(t *testing.T) {
	again := func(r run) { r.send(1, 0, 2).deliver(2).read(100, recovered) }
	noCursor := func(r run) { r.h.Clients = scenario.NoCursor; again(r) }
	runCases(t, map[string]func(run){
		"ok: its friend loses its disk too": func(r run) { r.wipe(1, 2); noCursor(r) },
		"false_status: one disk":            func(r run) { r.wipe(2); noCursor(r) },
		"false_status: no fault":            noCursor,
		"false_status duplicated: a cursor": again,
		"duplicated: it excuses no repeat":  func(r run) { r.wipe(1, 2); again(r) },
	})
}

func TestAWarningExcusesADoubleOnlyPastAFullCursor(t *testing.T) {
	warned := func(r *history.Read) { r.Warned = true }
	again := func(r run, passed int, changes ...func(*history.Read)) {
		first := r.send(1, 0, 2).deliver(8)
		for range passed {
			r.send(1, 0, 2).deliver(9)
		}
		first.read(100, changes...)
	}
	diskReturns := func(r run) { r.wipe(1, 2); r.putBack(2, 2) }
	runCases(t, map[string]func(run){
		"ok: all that the limit takes":    func(r run) { diskReturns(r); again(r, cursorNames, recovered, warned) },
		"duplicated: the cursor has room": func(r run) { diskReturns(r); again(r, cursorNames-1, recovered, warned) },
		"duplicated: it has no mark":      func(r run) { diskReturns(r); again(r, cursorNames, warned) },
		"duplicated: nothing turned up": func(r run) {
			r.wipe(1, 2)
			r.loseDisk(scenario.Wipe, 1, 10)
			r.loseDisk(scenario.Wipe, 2, 10)
			again(r, cursorNames, recovered, warned)
		},
	})
}

func TestAnOutcomeMayComeAgainOnlyAfterAWarningAndALossWithDoubt(t *testing.T) {
	twice := func(r run, second history.State, warned ...bool) {
		r.send(1, 0, 2).deliver(2).state(100, second)
		r.h.Outcomes[0].Warned, r.h.Outcomes[1].Warned = warned[0], warned[1]
	}
	doubt := func(r run) { r.wipe(0); r.s.Faults[len(r.s.Faults)-1].Backup = true }
	runCases(t, map[string]func(run){
		"ok: it was warned":             func(r run) { doubt(r); twice(r, history.Delivered, false, true) },
		"false_status: no warning":      func(r run) { doubt(r); twice(r, history.Delivered, false, false) },
		"false_status: another outcome": func(r run) { doubt(r); twice(r, history.Unknown, false, true) },
		"false_status: no doubt":        func(r run) { r.wipe(0); twice(r, history.Delivered, false, true) },
		"false_status: an earlier warning": func(r run) {
			doubt(r)
			r.loseDisk(scenario.Wipe, 0, 90)
			r.s.Faults[len(r.s.Faults)-1].Backup = true
			r.send(50, 0, 2).deliver(51).state(150, history.Delivered)
			r.h.Outcomes[0].Warned, r.h.Outcomes[1].Warned = true, true
		},
	})
}
