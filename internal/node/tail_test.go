package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

// timeLetter returns how long a letter of that size takes to be read.
func timeLetter(net *sim.Network, from, to identity.Name, size int, meanwhile func()) time.Duration {
	began, read := net.Now(), len(net.Inbox(to))
	net.Send(from, offer(to, size))
	for meanwhile(); len(net.Inbox(to)) == read && net.Now() < began+time.Minute; {
		net.Run(ms)
	}
	return net.Now() - began
}

func TestOnIdleSlowRadiosTheBodyGoesBesideItsQuestion(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		var links []sim.Link
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), 10*ms, 64))
		}
		net := settled(t, seed, links...)
		wait := func(size int) time.Duration {
			net.Run(5 * time.Second)
			return timeLetter(net, nth(0), nth(6), size, func() {})
		}
		const airtime = 6 * 300 * 8 * ms / 64
		if _, short, long := wait(1), wait(1), wait(300); long > short+airtime/2 {
			t.Errorf("one byte took %v, and 300 took %v", short, long)
		}
	})
}

func TestAQuestionThatDiesWithARelayIsRepeatedBeforeItsTimeout(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("a", "b", 2*ms, 20_000), cable("b", "c", 20*ms, 20_000), cable("c", "d", 2*ms, 20_000),
			cable("a", "e", 30*ms, 20_000), cable("e", "d", 30*ms, 20_000))
		deliver(t, net, "a", "d", 5*time.Second)
		net.Run(2 * time.Second)
		net.Cut("b", "c")
		took := timeLetter(net, "a", "d", 10, func() {
			net.Run(15 * ms) // the relay has acknowledged the question, and is the only one to have it
			net.Kill("b")
		})
		if took > 600*ms {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAFriendsPauseIsNotTakenForAShortageOfProcessors(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		links := []sim.Link{cable(nth(0), "sleepy", 5*ms, 2000)}
		for i := range 6 {
			links = append(links, cable(nth(i), nth(i+1), 10*ms, 250))
		}
		net := settled(t, seed, links...)
		wait := func() time.Duration {
			net.Run(time.Second)
			return timeLetter(net, nth(0), nth(6), 700, func() {})
		}
		_, calm := wait(), wait()
		net.Pause("sleepy")
		net.Send(nth(0), offer("sleepy", 1))
		net.Run(2 * time.Second)
		net.Resume("sleepy")
		if after := wait(); after > calm+50*ms {
			t.Errorf("a letter took %v before the pause, and %v after it", calm, after)
		}
	})
}

func TestALongLetterIsCopiedToAFriendThatOnlyTheMeshReaches(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, cable("a", "k", ms, 64), cable("a", "b", ms, 2000), cable("b", "k", ms, 2000))
		deliver(t, net, "a", "k", 5*time.Second)
		net.SetDiskFailing("b", true)
		net.Cut("a", "k")
		net.Run(10 * time.Second)
		deliverSize(t, net, "a", "k", 60_000, time.Minute)
	})
}
