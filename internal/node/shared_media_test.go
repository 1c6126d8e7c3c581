package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/node"
)

// A radioStreet is a ring of homes on one channel, each a friend of its nearest.
type radioStreet struct {
	homes, friends int
	kbitPerS, loss float64
	queue          int
}

func (s radioStreet) start(t *testing.T, seed uint64, workers int) (*sim.Network, []sim.Link) {
	var links []sim.Link
	channel := sim.Medium{KbitPerS: s.kbitPerS, Queue: s.queue}
	for i := range s.homes {
		channel.Nodes = append(channel.Nodes, nth(i))
		for step := 1; step <= s.friends/2; step++ {
			l := cable(nth(i), nth((i+step)%s.homes), ms, 1000)
			l.UnknownRate, l.Loss = seed%2 == 0, s.loss
			links = append(links, l)
		}
	}
	net, err := sim.New(links, sim.Options{Seed: seed, Workers: workers, Media: []sim.Medium{channel}})
	if err != nil {
		t.Fatal(err)
	}
	return net, links
}

// need is about the channel's time for what a first start sends where the wires are wide: 7 kB for each link and 10 for each home.
func (s radioStreet) need() time.Duration {
	return time.Duration(float64(s.homes*(s.friends/2*7+10)) * 8 / s.kbitPerS * float64(time.Second))
}

// recovers asks that all links come up within the time that the bytes need. After twice that, mail must be on time, and
// the channel must then come to rest.
func (s radioStreet) recovers(t *testing.T, net *sim.Network) {
	t.Helper()
	began := net.Now()
	for slices.ContainsFunc(net.Names(), func(name identity.Name) bool {
		return slices.ContainsFunc(net.Node(name).Status().Friends, func(f node.FriendStatus) bool { return !f.Up })
	}) {
		if net.Run(time.Second); net.Now() > began+s.need()+30*time.Second {
			t.Fatalf("not all links are up after %s", net.Now()-began)
		}
	}
	net.Run(began + 2*s.need() + 30*time.Second - net.Now())
	for i := range 5 {
		deliver(t, net, nth(i), nth(s.homes-1-i/2), 30*time.Second)
	}
	net.Run(5 * time.Minute)
	before := net.TotalCounters().ControlBytes
	net.Run(5 * time.Minute)
	if busy := float64(net.TotalCounters().ControlBytes-before) * 8 / 300_000 / s.kbitPerS; busy > 0.8 {
		t.Errorf("with no mail, the channel is %.0f%% busy", 100*busy)
	}
}

func TestAStreetOnOneChannelLinksWhenThePowerReturns(t *testing.T) {
	s := radioStreet{homes: 13, friends: 12, kbitPerS: 64, queue: 1000}
	net, _ := s.start(t, 0, 1)
	s.recovers(t, net)
}

func TestNoStartOrOutageJamsASharedChannel(t *testing.T) {
	long.Test(t)
	for _, s := range []radioStreet{{13, 12, 64, 0, 1000}, {13, 12, 64, 0.1, 1000}, {13, 12, 64, 0, 10}, {13, 12, 32, 0, 1000}, {8, 4, 16, 0, 1000}, {30, 6, 128, 0, 1000}, {25, 24, 250, 0, 1000}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(s, seed), func(t *testing.T) {
				t.Parallel()
				net, links := s.start(t, seed, 1)
				s.recovers(t, net)
				for _, l := range links {
					net.Cut(l.A, l.B)
				}
				net.Run(5 * time.Second << (2 * seed))
				for _, l := range links {
					net.Restore(l.A, l.B)
				}
				s.recovers(t, net)
				for _, name := range net.Names() {
					net.CutPower(name)
					net.Start(name)
				}
				s.recovers(t, net)
			})
		}
	}
}

// flood has every home offer the first one 16 kB a second for 20 s.
func (s radioStreet) flood(net *sim.Network, size int) (answers []*sim.Answer) {
	for range 20 * 16_000 / size {
		for i := 1; i < s.homes; i++ {
			answers = append(answers, net.Send(nth(i), offer(nth(0), size)))
		}
		net.Run(time.Second * time.Duration(size) / 16_000)
	}
	return answers
}

// Each copy is late, and another friend would be no sooner. With copies and headers, all that is offered would cross
// the channel about seven times. What is accepted must fill it during the flood, and for the 10 s that a flooded path may have waiting.
// A home that had fewer than eight accepted goes on offering.
func TestAFloodOnASharedChannelDrains(t *testing.T) {
	long.Test(t)
	for _, s := range []radioStreet{{10, 8, 250, 0, 1000}, {12, 6, 400, 0.02, 50}} {
		for seed, size := range []int{16_000, 16_000, 4000, 4000} {
			t.Run(fmt.Sprint(s, seed), func(t *testing.T) {
				t.Parallel()
				net, _ := s.start(t, uint64(seed), 1)
				net.Run(2 * time.Minute)
				answers := s.flood(net, size)
				airtime := time.Duration(float64(len(answers)*size) * 8 / s.kbitPerS * float64(ms))
				end := net.Now() + 9*airtime
				answered := func() bool { return !slices.ContainsFunc(answers, func(a *sim.Answer) bool { return !a.Done }) }
				if net.RunUntil(9*airtime, answered); float64(7*taken(answers)*size)*8/s.kbitPerS < 30_000 {
					t.Errorf("only %d letters of the flood were accepted", taken(answers))
				}
				for ; net.Now() < end; net.Run(min(time.Second, end-net.Now())) {
					for i, idle := 1, answered(); idle && i < s.homes; i++ {
						if net.Node(nth(i)).Status().Mail.Accepted < 8 {
							answers = append(answers, net.Send(nth(i), offer(nth(0), size)))
						}
					}
				}
				accepted, pending := 0, 0
				for _, name := range net.Names() {
					status := net.Node(name).Status().Mail
					accepted, pending = accepted+int(status.Accepted), pending+status.Pending
				}
				if read := len(net.Inbox(nth(0))); pending > 0 || read != accepted || accepted < 8*(s.homes-1) {
					t.Errorf("after %s, %d of %d letters have arrived, and %d are pending", 9*airtime, read, accepted, pending)
				}
			})
		}
	}
}

func TestABurstOnASharedChannelIsSoonRefused(t *testing.T) {
	s := radioStreet{10, 8, 250, 0, 1000}
	net, _ := s.start(t, 0, 1)
	net.Run(2 * time.Minute)
	var answers []*sim.Answer
	for range 20 {
		for i := 1; i < s.homes; i++ {
			answers = append(answers, net.Send(nth(i), offer(nth(0), 16_000)))
		}
		net.Run(100 * ms)
	}
	net.Run(5 * time.Second)
	if kept := slices.DeleteFunc(answers, func(a *sim.Answer) bool { return a.Err != nil }); len(kept) > len(answers)/2 {
		t.Errorf("%d of %d offers were not refused", len(kept), len(answers))
	}
}

func TestABurstOnQuickLinksWithNoRateIsNotRefused(t *testing.T) {
	for _, delay := range []time.Duration{ms, 40 * ms, 300 * ms, 600 * ms} {
		for _, friends := range []int{1, 5} {
			links, names := spokes(friends)
			for i := range links {
				links[i].Delay = delay
			}
			net := settled(t, 1, links...)
			for i := range 6 {
				net.Send("hub", offer(names[i%friends], 60_000))
			}
			if net.Run(resumption); net.Node("hub").Status().Mail.Accepted != 6 {
				t.Errorf("%d friends, %s away: %d of 6 photos were accepted", friends, delay, net.Node("hub").Status().Mail.Accepted)
			}
		}
	}
}

func TestASharedChannelIsPlayedAlikeOnAnyNumberOfCores(t *testing.T) {
	s := radioStreet{homes: 8, friends: 4, kbitPerS: 32, queue: 20}
	one, _ := s.start(t, 1, 1)
	three, _ := s.start(t, 1, 3)
	one.Run(20 * time.Second)
	three.Run(20 * time.Second)
	a, b := one.TotalCounters(), three.TotalCounters()
	if sent := a.ControlBytes + a.OtherBytes; a != b || sent > 80_000 || sent < 70_000 {
		t.Errorf("a channel with room for 80,000 bytes carried %+v, and %+v", a, b)
	}
}
