package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
)

// onTheAir starts a network in which the first few nodes have serial radios on one channel.
func onTheAir(t *testing.T, seed uint64, kbitPerS float64, radios int, links ...sim.Link) *sim.Network {
	channel := sim.Medium{KbitPerS: kbitPerS, Queue: 64, Frame: 255}
	for i := range radios {
		channel.Nodes = append(channel.Nodes, nth(i))
	}
	net, err := sim.New(links, sim.Options{Seed: seed, Workers: 1, Media: []sim.Medium{channel}})
	if err != nil {
		t.Fatal(err)
	}
	return net
}

// onAir counts the bytes of frames, with 12 for each one's preamble in place of IP's 28.
func onAir(net *sim.Network, during func()) int {
	total := func() int {
		c := net.TotalCounters()
		return int(c.ControlBytes + c.OtherBytes - 16*c.Packets)
	}
	before := total()
	during()
	return total() - before
}

func TestARadioOfOneKilobitSpendsFewBytes(t *testing.T) {
	for seed := range uint64(4) {
		net := onTheAir(t, seed, 1, 2, line(2)...)
		deliverSize(t, net, nth(0), nth(1), 12, 90*time.Second)
		net.Run(5 * time.Minute)
		if share := float64(onAir(net, func() { net.Run(time.Hour) })) / (125 * 3600); share > 0.01 {
			t.Errorf("seed %d: an idle link took %.2f%% of the channel", seed, 100*share)
		}
		if bytes := onAir(net, func() {
			deliverSize(t, net, nth(0), nth(1), 12, 10*time.Second)
			net.Run(15 * time.Second)
		}); bytes > 1300 {
			t.Errorf("seed %d: a letter took %d bytes", seed, bytes)
		}
	}
}

func TestNodesThatStartTogetherDoNotJamTheirRadioChannel(t *testing.T) {
	for seed := range uint64(4) {
		deliverSize(t, onTheAir(t, seed, 1, 3, line(3)...), nth(0), nth(2), 12, 5*time.Minute)
		deliverSize(t, onTheAir(t, seed, 2.4, 4, line(4)...), nth(0), nth(3), 12, 5*time.Minute)
	}
}

// Pings are far apart on a radio, so the promise may not rest on them. At 1 kbit/s its 30 s carry too few bytes.
func TestMailByRadioResumesAfterACutOrARestart(t *testing.T) {
	for name, fault := range map[string]func(*sim.Network, identity.Name) (mend func()){
		"cut": func(net *sim.Network, _ identity.Name) func() {
			net.Cut(nth(0), nth(1))
			return func() { net.Restore(nth(0), nth(1)) }
		},
		"restart": func(net *sim.Network, name identity.Name) func() {
			net.Kill(name)
			return func() { net.Start(name) }
		},
	} {
		for kbitPerS, within := range map[float64]time.Duration{1: 90 * time.Second, 2.4: 30 * time.Second, 9.6: 30 * time.Second} {
			for i, outage := range []time.Duration{5 * time.Second, 20 * time.Second, 45 * time.Second, 100 * time.Second, 5 * time.Minute, time.Hour} {
				t.Run(fmt.Sprint(name, "/", kbitPerS, "/", outage), func(t *testing.T) {
					net, from, to := onTheAir(t, uint64(i), kbitPerS, 2, line(2)...), nth(i%2), nth(1-i%2)
					deliverSize(t, net, from, to, 12, 2*time.Minute)
					net.Run(5 * time.Minute)
					mend := fault(net, to)
					net.Run(outage)
					mend()
					deliverSize(t, net, from, to, 12, within)
				})
			}
		}
	}
}

func TestMailGoesRoundARadioLinkThatDiedWhileIdle(t *testing.T) {
	for seed := range time.Duration(8) {
		net := onTheAir(t, uint64(seed), 4.8, 3, append(line(3), cable(nth(0), nth(2), ms, 1000))...)
		deliverSize(t, net, nth(0), nth(2), 12, 2*time.Minute)
		net.Run(10*time.Minute + seed*11*time.Second)
		net.Cut(nth(0), nth(2))
		net.Run(seed * 3 * time.Second)
		deliverSize(t, net, nth(0), nth(2), 12, 30*time.Second)
	}
}

func TestAQueueThatHasGoneDoesNotHideADeadRadioLink(t *testing.T) {
	for seed := range time.Duration(8) {
		net := onTheAir(t, uint64(seed), 4.8, 3, append(line(3), cable(nth(0), nth(2), ms, 1000))...)
		deliverSize(t, net, nth(0), nth(2), 8000, 10*time.Minute)
		net.Run(3*time.Minute + seed*3*time.Second)
		net.Cut(nth(0), nth(2))
		net.Run(seed * 3 * time.Second)
		deliverSize(t, net, nth(0), nth(2), 12, 30*time.Second)
	}
}
