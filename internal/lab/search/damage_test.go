package search

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/long"
)

// A letter expires in a node's second term. Then that node and its only friend are damaged, and the offer is repeated.
// Whichever records are left, the outcome is listed again only if it is on no disk.
func TestAnOutcomeThatOutlivesDamageIsListedOnce(t *testing.T) {
	long.Test(t)
	for seed := range uint64(200) {
		s := &scenario.Scenario{Towns: []string{""}, Nodes: []scenario.Node{{Name: "home"}, {Name: "friend"}, {Name: "clinic"}}}
		s.Links = []scenario.Link{{A: 0, B: 1, Delay: 10 * ms, KbitPerS: 2000}, {A: 1, B: 2, Delay: 200 * ms, KbitPerS: 2000}}
		s.Traffic = []scenario.Row{{At: 3 * time.Second, From: 0, To: 2, Bytes: 4, Deadline: time.Minute, CancelAfter: ms, RepeatAfter: 15 * time.Second}}
		p := newPlanner(newDice(seed), s)
		damage := func(node int, at time.Duration, share float64) {
			p.restart(node, at, at+2*time.Second, scenario.Fault{Action: scenario.Damage, Detail: scenario.Detail{Share: share}})
		}
		damage(0, 0, 0.1)
		damage(1, 8*time.Second, 0.7)
		damage(0, 8*time.Second, 0.7)
		p.finish()
		if r := (Trial{Seed: seed, Scenario: s}).Run(); fails(r) {
			t.Error(r)
		}
	}
}
