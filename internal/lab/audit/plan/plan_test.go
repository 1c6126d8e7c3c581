package plan

import (
	"reflect"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

func eachPlan(t *testing.T, check func(n *record.Network, seed uint64)) {
	for seed := range uint64(4) {
		for _, name := range Names {
			n, err := New(name, seed)
			if err != nil {
				t.Fatal(err)
			}
			check(n, seed)
		}
	}
}

func TestASeedDecidesItsPlan(t *testing.T) {
	eachPlan(t, func(n *record.Network, seed uint64) {
		same, _ := New(n.Name, seed)
		other, _ := New(n.Name, seed+1)
		if !reflect.DeepEqual(n, same) || reflect.DeepEqual(n, other) {
			t.Errorf("%s with seed %d", n.Name, seed)
		}
	})
}

func TestFaultsArePossibleAndAllRepaired(t *testing.T) {
	needs := map[string][]string{
		"kill": {"", "start", "resume", "snapshot"}, "pause": {"", "start", "resume"}, "snapshot": {"", "start", "resume"},
		"wipe": {"kill"}, "rollback": {"kill"}, record.Image: {"kill"}, "start": {"kill", "wipe", "rollback", record.Image}, "resume": {"pause"},
		"cut": {"", "restore"}, "restore": {"cut"},
	}
	eachPlan(t, func(n *record.Network, seed uint64) {
		last, used := map[[2]string]string{}, map[string]bool{}
		for _, f := range n.Faults {
			target := [2]string{f.A, f.B}
			if f.Action == "give-up" {
				if last[[2]string{f.A, ""}] != "start" || last[[2]string{f.B, ""}] != "kill" {
					t.Errorf("%s with seed %d: %+v is not of a dead friend at a running node", n.Name, seed, f)
				}
				continue
			}
			if !slices.Contains(needs[f.Action], last[target]) || f.At < 0 || f.At > seconds(calm) {
				t.Errorf("%s with seed %d: %+v follows %q", n.Name, seed, f, last[target])
			}
			last[target], used[f.Action] = f.Action, true
		}
		for target, action := range last {
			if action != "start" && action != "resume" && action != "restore" {
				t.Errorf("%s with seed %d: %v ends with %s", n.Name, seed, target, action)
			}
		}
		if n.Busy != "" && len(used) != len(needs) {
			t.Errorf("%s with seed %d has only %v", n.Name, seed, used)
		}
	})
}

// The judge excuses no overload but the flood's, so no other may be planned.
func TestOnlyTheFloodOverloadsANode(t *testing.T) {
	eachPlan(t, func(n *record.Network, seed uint64) {
		bytes, flood := map[string]float64{}, 0.0
		for _, l := range n.Letters {
			if size := float64(l.Size + 200); l.Flood {
				flood += size
			} else {
				bytes[l.From], bytes[l.To] = bytes[l.From]+size, bytes[l.To]+size
			}
		}
		for node, total := range bytes {
			if share := total / lastLetter / n.BytesPerSecond(node); share > 0.1 {
				t.Errorf("%s with seed %d: %s needs %.2f of its links", n.Name, seed, node, share)
			}
		}
		if n.Flood.To != "" && flood < 2*n.BytesPerSecond(n.Flood.To)*n.Flood.Until.Seconds() {
			t.Errorf("%s with seed %d: the flood has only %.0f bytes", n.Name, seed, flood)
		}
	})
}
