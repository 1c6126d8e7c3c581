package mail

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/post"
)

// A letter to the node itself reaches the disk and no keeper, so its offer is never answered. Damage then takes each
// subset of the records that it wrote.
func TestARepeatToOneselfArrivesOnceWhateverDamageLeft(t *testing.T) {
	for subset, subsets := 0, 1; subset < subsets; subset++ {
		w := newWorld(t, 1, 3, clique(3)...)
		a := w.nodes[0]
		before := a.Clone()
		w.filter = func(from, _ *station, _ *post.Datagram) bool { return from != a }
		offer := Offer{Body: []byte("note"), IdempotencyKey: "key", Deadline: time.Second}
		a.offer(a, offer)
		w.run(50 * ms)
		var lost []disk.Change
		var kinds []string
		a.restart(time.Second, func() {
			subsets = 1
			for key := range a.Scan("", "") {
				if before.Get(key) == nil {
					if subset&subsets != 0 {
						lost, kinds = append(lost, disk.Change{Key: key}), append(kinds, key[:2])
					}
					subsets *= 2
				}
			}
			a.Memory.Commit(lost)
			a.Complete()
			a.damaged, w.filter = true, nil
		})
		w.run(5 * time.Second)
		again := a.offer(a, offer)
		w.run(30 * time.Second)
		want := "delivered1"
		if slices.Contains(kinds, inboxKeys) && !slices.Contains(kinds, letterKeys) {
			want = "expired0" // the first letter is left, and its deadline has passed
		}
		if got := fmt.Sprint(again.state(), again.arrivals()); subsets < 16 || got != want {
			t.Errorf("without %q, of %d subsets: %s", kinds, subsets, got)
		}
	}
}
