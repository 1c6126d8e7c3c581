package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

const slowSync = 40 * ms

// onCards is a ring of six nodes on slow disks, in which n0 has written to n3 before.
func onCards(t *testing.T, seed uint64, delay time.Duration) *sim.Network {
	var ring []sim.Link
	for i := range 6 {
		ring = append(ring, cable(nth(i), nth((i+1)%6), delay, 100_000))
	}
	net := settledWith(t, sim.Options{Seed: seed, Disks: sim.Disks{Sync: slowSync}}, ring...)
	for range 2 {
		deliver(t, net, "n0", "n3", 10*time.Second)
		net.Run(3 * time.Second)
	}
	return net
}

func writesOf(net *sim.Network) (writes int) {
	for _, name := range net.Names() {
		writes += net.Writes(name)
	}
	return writes
}

func TestALetterToANearNameWaitsForFiveSyncsAndSharesAWriteWithItsNote(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := onCards(t, seed, ms/10)
		began, writes, answer := net.Now(), writesOf(net), net.Send("n0", offer("n3", 200))
		net.Run(3 * time.Second)
		if accepted, read := (answer.At-began)/slowSync, (net.Inbox("n3")[2].At-began)/slowSync; accepted != 3 || read != 5 || answer.Copies != 3 {
			t.Errorf("it was accepted with %d copies after %d syncs, and read after %d", answer.Copies, accepted, read)
		}
		// The letter, the entry, the acknowledgement and the outcome go to three disks, and the sender notes that the last is safe.
		if writes = writesOf(net) - writes; writes != 4*3+1 {
			t.Errorf("it took %d writes", writes)
		}
	})
}

func TestALetterDoesNotWaitForItsNoteToBeSyncedAtAFriend(t *testing.T) {
	const delay = 30 * ms
	for _, size := range []int{1, 300} { // only the second goes ahead, and has an escort
		net := onCards(t, 1, delay)
		began, answer := net.Now(), net.Send("n0", offer("n3", size))
		net.RunUntil(time.Second, func() bool { return answer.Done })
		net.SetDiskHung("n1", true)
		net.SetDiskHung("n5", true)
		if !net.RunUntil(began+13*delay+6*slowSync-net.Now(), func() bool { return len(net.Inbox("n3")) == 3 }) {
			t.Errorf("a letter of %d bytes has not arrived", size)
		}
	}
}

func TestNothingRestsOnAWriteThatHasHadOneSync(t *testing.T) {
	for _, name := range []identity.Name{"n0", "n3"} {
		net := onCards(t, 1, ms/10)
		writes, answer := net.Writes(name), net.Send("n0", offer("n3", 200))
		for net.Writes(name) == writes {
			net.Run(ms)
		}
		net.Run(slowSync * 3 / 2)
		net.SetDiskHung(name, true)
		if net.Run(5 * time.Second); answer.Done == (name == "n0") || len(net.Inbox("n3")) != 2 || net.Node("n0").Status().Mail.Pending != 1 {
			t.Errorf("the second sync of %s hangs, the offer has %+v, and the inbox has %d", name, *answer, len(net.Inbox("n3")))
		}
		if net.SetDiskHung(name, false); !net.RunUntil(5*time.Second, func() bool { return len(net.Inbox("n3")) == 3 }) {
			t.Error("it never arrived")
		}
	}
}

// A catch-up would wait for the friend that is off.
func TestAPowerCutAtAnyMomentOfALetterBeginsNoCatchUp(t *testing.T) {
	t.Parallel()
	for _, name := range []identity.Name{"n0", "n3"} {
		for at := slowSync / 2; at < 8*slowSync; at += slowSync {
			net := onCards(t, 1, ms/10)
			net.Send("n0", offer("n3", 200))
			net.Run(at)
			net.CutPower(name)
			net.Run(time.Second)
			net.Kill(map[identity.Name]identity.Name{"n0": "n5", "n3": "n4"}[name])
			net.Start(name)
			if net.Run(12 * time.Second); !net.Node(name).Status().Mail.CaughtUp {
				t.Errorf("after a cut at %v, %s is closed: %v", at, name, net.Node(name).Status().Mail.Closed)
			}
		}
	}
}
