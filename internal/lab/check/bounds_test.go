package check

import (
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// An excuse holds only for the loss, the record and the time that it is about.

// The destination's only friend is full from 100 s, and the destination loses its disk at 21 s and at 121 s.
func TestALackOfRoomExcusesNoLossOfADeliveredLetter(t *testing.T) {
	for offered, lostAt := range map[float64]float64{110: 121, 1: 21} {
		r := line(3)
		r.h.End, r.h.Clients = sec(400), scenario.NoClient
		r.loseDisk(scenario.Wipe, 2, 20)
		r.fault(100, scenario.FillDisk, 1)
		r.loseDisk(scenario.Wipe, 2, 120)
		r.fault(125, scenario.FreeDisk, 1)
		r.h.Measures.Disks = &history.Disks{Erasures: []history.Erasure{{Node: 2, At: sec(lostAt), First: sec(offered), Last: sec(offered)}}}
		r.send(offered, 0, 2).deadline(5).state(160, history.Unconfirmed).state(160, history.Delivered)
		r.expect(t, "lost", "false_status")
	}
}

// The node and both its friends lose their disks. Its own goes back to 5 s, and the ledger counts a trimmed record of 1 s.
func TestAnOldDiskExcusesNothingThatItStillHolds(t *testing.T) {
	rollBack := func(r run) {
		r.fault(5, scenario.Snapshot, 1)
		r.loseDisk(scenario.Rollback, 1, 10)
		r.loseDisk(scenario.Wipe, 0, 10)
		r.loseDisk(scenario.Wipe, 2, 10)
		r.h.Measures.Disks = &history.Disks{Erasures: []history.Erasure{{Node: 1, At: sec(11), First: sec(1), Last: sec(6), Copies: 2}}}
	}
	for name, script := range map[string]func(run){
		"lost: a letter that had no outcome yet": func(r run) { r.send(1, 1, 3).deadline(25) },
		"ok: one whose deadline had passed":      func(r run) { r.send(1, 1, 3).deadline(8.5) },
		"false_status: an outcome that is taken back": func(r run) {
			r.send(1, 1, 3).deliver(2).state(20, history.Unknown)
		},
		"lost false_status late_resume: an entry": func(r run) { r.send(1, 3, 1).state(2, history.Delivered) },
	} {
		t.Run(name, func(t *testing.T) {
			r := line(4)
			rollBack(r)
			script(r)
			keys, _, _ := strings.Cut(strings.TrimPrefix(name, "ok"), ":")
			r.expect(t, strings.Fields(keys)...)
		})
	}
}

// The path is up from the start. The sender dies at 100 s, before its client has looked.
func TestALaterLossExcusesNoLetterThatWasAlreadyLate(t *testing.T) {
	for lostAt, want := range map[float64][]string{25: nil, 60: {"late_resume"}} {
		r := line(4)
		r.h.End, r.h.Clients = sec(300), scenario.NoClient
		r.h.Measures.Disks = &history.Disks{}
		r.send(1, 0, 3).deadline(1000)
		r.loseDisk(scenario.Wipe, 3, lostAt)
		r.loseDisk(scenario.Wipe, 2, lostAt)
		r.fault(100, scenario.Kill, 0)
		r.expect(t, want...)
	}
}
