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
