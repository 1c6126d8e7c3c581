package search

import (
	"runtime"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

func TestNoMailIsStuckOrWrongAsFriendsComeAndGo(t *testing.T) {
	long.Test(t)
	drawn := map[string]int{}
	Seeds(1, 100, AtFriends, runtime.GOMAXPROCS(0), func(r Result) {
		if fails(r) && !r.Problems[0].Harm.OnlyLate() {
			t.Error(r)
		}
		for _, f := range r.Faults {
			drawn[f.Action.String()+only(f.Backup, " to restore")]++
		}
	})
	if min(drawn["befriend"], drawn["unfriend"], drawn["wipe to restore"]) < 100 {
		t.Errorf("the faults were %v", drawn)
	}
}

func TestNoAlertIsStuckOrWrong(t *testing.T) {
	Seeds(1, 100, AtAlerts, runtime.GOMAXPROCS(0), func(r Result) {
		if fails(r) && !r.Problems[0].Harm.OnlyLate() || !slices.ContainsFunc(r.Traffic, func(row scenario.Row) bool { return row.Alert != 0 }) {
			t.Error(r)
		}
	})
}
