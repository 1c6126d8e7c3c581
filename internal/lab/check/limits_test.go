package check

import (
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestASecondReaderMissesOnlyAnUnknownLetterThatNoFriendCouldWrite(t *testing.T) {
	missed := func(r run, state history.State) {
		r.h.Clients, r.h.Measures.Disks = scenario.TwoReaders, &history.Disks{}
		r.loseDisk(scenario.Wipe, 2, 20)
		r.send(18, 0, 2).read(19).state(25, state)
	}
	failing := func(r run) { r.fault(10, scenario.FailDisk, 1) }
	runCases(t, map[string]func(run){
		"ok: its friend could not write": func(r run) { failing(r); missed(r, history.Unknown) },
		"lost: it is called delivered":   func(r run) { failing(r); missed(r, history.Delivered) },
		"lost: its friend was mended":    func(r run) { failing(r); r.fault(15, scenario.MendDisk, 1); missed(r, history.Unknown) },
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
