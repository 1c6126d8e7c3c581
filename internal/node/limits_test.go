package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// shoreSize is enough for each of twoShores to have its own landmarks.
const shoreSize = 36

// twoShores joins the first shoreSize nodes to as many more with one bridge.
func twoShores(t *testing.T, seed uint64, bridgeKbitPerS float64) *sim.Network {
	const side = 6
	links := []sim.Link{cable(nth(0), nth(shoreSize), 150*ms, bridgeKbitPerS)}
	for i := range 2 * shoreSize {
		if i%side > 0 {
			links = append(links, cable(nth(i-1), nth(i), 5*ms, 20000))
		}
		if i%shoreSize >= side {
			links = append(links, cable(nth(i-side), nth(i), 5*ms, 20000))
		}
	}
	net := settled(t, seed, links...)
	net.Run(time.Minute)
	return net
}

// slowestOf is that of the accepted offers, or an hour if one has not arrived.
func slowestOf(net *sim.Network, answers []*sim.Answer) (longest time.Duration) {
	arrived := map[string]time.Duration{}
	for _, name := range net.Names() {
		for _, m := range net.Inbox(name) {
			arrived[m.ID] = m.At
		}
	}
	for _, a := range answers {
		if at, ok := arrived[a.ID]; a.Err == nil && !ok {
			return time.Hour
		} else if a.Err == nil {
			longest = max(longest, at-a.At)
		}
	}
	return longest
}

func threeSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// Every letter is its sender's first to that name, so no path has measured anything.
func TestFirstLettersAreRefusedOnlyForTheWayThatIsLoaded(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		const flooders = 20
		net := twoShores(t, seed, 200)
		var flood, others []*sim.Answer
		for i := range 25 * flooders { // six times what the bridge carries
			from, round := nth(1+i%flooders), i/flooders
			if flood = append(flood, net.Send(from, offer(nth(shoreSize+round), 7000))); i%flooders == round%flooders {
				others = append(others, net.Send(from, offer(nth(shoreSize-1-round%10), 7000)), net.Send(nth(24), offer(nth(2*shoreSize-1), 300)))
			}
			net.Run(time.Second / flooders)
		}
		net.Run(30 * time.Second)
		if wait := slowestOf(net, flood); wait > 30*time.Second || taken(flood) < 80 {
			t.Errorf("%d of %d were accepted, and waited up to %s", taken(flood), len(flood), wait)
		}
		if wait := slowestOf(net, others); wait > 5*time.Second || taken(others) != len(others) {
			t.Errorf("of near mail and the light sender's, %d of %d were accepted, and waited up to %s", taken(others), len(others), wait)
		}
	})
}

// The bursts are offered before any look-up has ended.
func TestABurstIsLimitedByTheThinnestLinkOfItsOwnWay(t *testing.T) {
	long.Test(t)
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := twoShores(t, seed, 40)
		burst := func(to identity.Name) (answers []*sim.Answer) {
			for range 300 {
				answers = append(answers, net.Send(nth(3), offer(to, 1000)))
			}
			net.Run(30 * time.Second)
			return answers
		}
		far, near := burst(nth(2*shoreSize-1)), burst(nth(shoreSize-1))
		if wait := slowestOf(net, far); wait > 30*time.Second || taken(far) < 40 || taken(near) != len(near) {
			t.Errorf("%d far letters were accepted, and waited up to %s; %d near ones were", taken(far), wait, taken(near))
		}
	})
}

// A full datagram takes the bridge 0.8 s, which is all that a sender allows a way that it knows nothing of.
func TestMailOverAThinWayIsSentOnce(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := twoShores(t, seed, 10)
		net.Run(2 * time.Minute)
		for i := range 10 {
			deliverSize(t, net, nth(3+i), nth(2*shoreSize-1-i), 700, 10*time.Second)
			net.Run(5 * time.Second)
			if s := net.Node(nth(3 + i)).Status().Mail; s.PieceCopies != s.Pieces {
				t.Errorf("letter %d was sent %d times", i, s.PieceCopies)
			}
		}
	})
}

func TestLookUpsForManyMistypedNamesSlowDown(t *testing.T) {
	net := settled(t, 1, line(3)...)
	for i := range 160 {
		o := offer(identity.Name(fmt.Sprint("nobody", i)), 10)
		o.Deadline = 24 * time.Hour
		net.Send(nth(0), o)
	}
	net.Kill(nth(2))
	late := offer(nth(2), 10)
	late.Deadline = 24 * time.Hour
	net.Send(nth(0), late)
	spent := func(after time.Duration) uint64 {
		net.Run(after)
		before := net.TotalCounters().OtherBytes
		net.Run(10 * time.Minute)
		return net.TotalCounters().OtherBytes - before
	}
	if early, later := spent(10*time.Minute), spent(time.Hour); later > early/2 {
		t.Errorf("ten minutes cost %d bytes at first, and %d after an hour", early, later)
	}
	if net.Start(nth(2)); !net.RunUntil(30*time.Second, func() bool { return len(net.Inbox(nth(2))) > 0 }) {
		t.Error("the name that came back was not found in time")
	}
}

// The letter's pieces take each link 61 s, which is more than it allows any sender.
func TestALargeLetterKeepsAThinWayBusy(t *testing.T) {
	const hops = 4
	links := []sim.Link{cable("a", nth(0), ms, 20000), cable("b", nth(0), ms, 20000), cable("y", nth(hops), ms, 20000), cable("z", nth(hops), ms, 20000)}
	for i := range hops {
		links = append(links, cable(nth(i), nth(i+1), 50*ms, 10))
	}
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := settled(t, seed, links...)
		net.Run(2 * time.Minute)
		for range 2 { // the second is not refused for the load that the first was
			deliverSize(t, net, nth(0), nth(hops), mail.MaxBody, 2*time.Minute)
			net.RunUntil(10*time.Second, func() bool { return net.Node(nth(0)).Status().Mail.Pending == 0 })
		}
	})
}

// Thirty senders hold minutes of the bridge, so the letter's pieces are still queued when its deadline passes.
func TestALetterThatLapsesInALongQueueSettlesSoon(t *testing.T) {
	threeSeeds(t, func(t *testing.T, seed uint64) {
		net := twoShores(t, seed, 20)
		net.Run(time.Minute)
		for i := range 30 {
			net.Send(nth(1+i), offer(nth(shoreSize+i), 16_000))
		}
		brief := offer(nth(2*shoreSize-1), 16_000)
		brief.Deadline = 20 * time.Second
		net.Send(nth(32), brief)
		net.Run(time.Second)
		net.Send(nth(32), offer(brief.To, 100))
		if net.Run(30 * time.Second); net.Node(nth(32)).Status().Mail.Unconfirmed > 0 {
			t.Error("it is unconfirmed 10 s after its deadline")
		}
	})
}
