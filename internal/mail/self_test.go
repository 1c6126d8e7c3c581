package mail

import (
	"fmt"
	"slices"
	"testing"
	"time"

	disk "harborline.example/voltmesh/internal/olddisk"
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

// The backup has a letter to the node itself still pending, so the repeat waits behind it while the keepers are slow.
func TestARepeatToOneselfWaitsForTheFriendThatKeptItsFirstTry(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld(t, 1, 4, [][2]int{{0, 1}, {0, 2}, {0, 3}}...)
		a := w.nodes[0]
		mute := func(from, to *station, _ *post.Datagram) bool { return from == to }
		w.run(5 * time.Second)
		w.filter = mute
		a.mail(a, "pending in the backup", time.Hour)
		w.run(100 * ms)
		a.snapshot, w.filter = a.Clone(), nil
		a.reachOnly(3)
		w.run(30 * time.Second)
		m := a.offer(a, keyed("once", 5*time.Second))
		w.run(5 * time.Second)
		m.expect("delivered", 1)
		a.restart(time.Second, func() { a.rollBack(); a.forgetCursor(); a.reachOnly(1, 2) })
		for a.box.phase != open {
			w.run(ms)
		}
		w.filter = mute
		m.try()
		w.run(8 * time.Second)
		w.filter = nil
		if w.run(time.Minute); restart {
			a.restart(time.Second, func() {})
			w.run(30 * time.Second)
		}
		m.expect("unconfirmed", 1)
		a.reachOnly(1, 2, 3)
		w.run(time.Minute)
		m.expect("delivered", 1)
	}
}
