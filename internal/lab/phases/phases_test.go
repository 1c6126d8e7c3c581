package phases

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
)

func TestTablesTellASlowMachineFromTheOthers(t *testing.T) {
	const ms, sec = time.Millisecond, time.Second
	s := &scenario.Scenario{Traffic: []scenario.Row{{From: 0, To: 1}, {From: 2, To: 0}, {From: 1, To: 0}}}
	h := &history.History{End: 20 * sec, Offers: []history.Offer{{Row: 0, Answered: 30 * ms}, {Row: 1, Answered: 900 * ms}, {Row: 2, Answered: 40 * ms}}}
	h.Measures = history.Measures{
		Machines:  []history.Machine{{Index: 0, Settle: 9 * sec}, {Index: 1, Settle: report.Never * sec}},
		Processes: []history.Process{{Node: 0, Commits: 4, Committing: 8 * ms}, {Node: 1}, {Node: 2, Machine: 1, Commits: 2, Committing: sec}},
		Load: []history.CoreTime{
			{At: 10 * sec, Busy: 2 * sec, Idle: 3 * sec, Nodes: sec, Lab: sec, Queued: sec},
			{At: 10 * sec, Machine: 1, Busy: 4 * sec, Idle: sec, Nodes: sec, Lab: sec, Stolen: 2 * sec, OnDisk: sec, Queued: 5 * sec},
		},
	}
	r := &report.Report{
		Waits:   []report.Wait{{Row: 0, Took: 100 * ms}, {Row: 1, Took: sec}, {Row: 2, Took: 3 * sec, Thin: true}},
		Resumed: []report.Wait{{Row: 0, Took: 11 * sec, Parted: 10 * sec}, {Row: 1, Took: 17 * sec, Parted: 10 * sec}, {Row: 2, Took: 19 * sec, Parted: 10 * sec, Thin: true}},
	}
	got := Tables(s, h, r)
	for _, want := range []string{
		"sound machines | 1 | 100 | 100 | 100 | 30; 30 |", "on another | 1 | 1000 | 1000 | 1000 | 900; 900 |", "Across a thin link | 1 | 3000 |",
		"| Cold start |  | 9.0, never, never |", "| Recovery at 10 s | 2; 1.0, 7.0, 7.0 | 1.0, 7.0, 7.0 | nodes 20%, links 20%, stolen 20%, disk 10%, idle 30%;",
		"queue 3.0 times", "1: 80% busy, 40% stolen, 500ms a commit", "1 of 2 machines",
		"| 0 | 100, 100 |", "| Recovery at 10 s, between sound machines | 1; 1.0, 1.0, 1.0 | 1.0, 1.0, 1.0 |",
	} {
		if !strings.Contains(got, want) {
			t.Errorf("no %q in\n%s", want, got)
		}
	}
}
