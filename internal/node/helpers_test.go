package node_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

const ms = time.Millisecond

func cable(a, b identity.Name, delay time.Duration, kbitPerS float64) sim.Link {
	return sim.Link{A: a, B: b, Conditions: radio.Conditions{Delay: delay, KbitPerS: kbitPerS}}
}

func nth(i int) identity.Name { return identity.Name(fmt.Sprint("n", i)) }

func line(nodes int) (links []sim.Link) {
	for i := 1; i < nodes; i++ {
		links = append(links, cable(nth(i-1), nth(i), 5*ms, 1000))
	}
	return links
}

// grid joins side*side nodes by rows and columns.
func grid(side int) (links []sim.Link) {
	for i := range side * side {
		if i%side > 0 {
			links = append(links, cable(nth(i-1), nth(i), 5*ms, 1000))
		}
		if i >= side {
			links = append(links, cable(nth(i-side), nth(i), 7*ms, 1000))
		}
	}
	return links
}

// randomGraph is connected, and has radios, fibres and uplinks.
func randomGraph(dice *rand.Rand, nodes, extraLinks int) (links []sim.Link) {
	joined := map[[2]int]bool{}
	join := func(a, b int) {
		if a != b && !joined[[2]int{min(a, b), max(a, b)}] {
			joined[[2]int{min(a, b), max(a, b)}] = true
			kind := [][3]int{{4, 12, 250}, {4, 12, 1000}, {1, 3, 20000}, {20, 45, 2000}}[dice.IntN(4)]
			links = append(links, cable(nth(a), nth(b), time.Duration(kind[0]+dice.IntN(kind[1]-kind[0]+1))*ms, float64(kind[2])))
		}
	}
	for i := 1; i < nodes; i++ {
		join(dice.IntN(i), i)
	}
	for range extraLinks {
		join(dice.IntN(nodes), dice.IntN(nodes))
	}
	return links
}

func settled(t *testing.T, seed uint64, links ...sim.Link) *sim.Network {
	t.Helper()
	return settledWith(t, sim.Options{Seed: seed}, links...)
}

func settledWith(t *testing.T, options sim.Options, links ...sim.Link) *sim.Network {
	t.Helper()
	net, err := sim.New(links, options)
	if err != nil {
		t.Fatal(err)
	}
	if _, ok := net.Settle(sim.SettleLimit); !ok {
		t.Fatal("the network did not settle")
	}
	return net
}

func friendStatus(t *testing.T, net *sim.Network, of, friend identity.Name) node.FriendStatus {
	t.Helper()
	for _, f := range net.Node(of).Status().Friends {
		if f.Name == friend {
			return f
		}
	}
	t.Fatalf("%s has no friend %s", of, friend)
	return node.FriendStatus{}
}

func offer(to identity.Name, size int) mail.Offer {
	return mail.Offer{To: to, Body: make([]byte, size), Deadline: time.Hour}
}

// deliver sends one message, and returns it as it arrived.
func deliver(t *testing.T, net *sim.Network, from, to identity.Name, within time.Duration) sim.Received {
	t.Helper()
	return deliverSize(t, net, from, to, 200, within)
}

func deliverSize(t *testing.T, net *sim.Network, from, to identity.Name, size int, within time.Duration) sim.Received {
	t.Helper()
	before, answer := len(net.Inbox(to)), net.Send(from, offer(to, size))
	if !net.RunUntil(within, func() bool { return len(net.Inbox(to)) > before }) {
		t.Fatalf("a message from %s did not reach %s within %s; its offer was answered %+v", from, to, within, *answer)
	}
	return net.Inbox(to)[before]
}

func landmarks(net *sim.Network) (names []identity.Name) {
	for _, name := range net.Names() {
		if n := net.Node(name); n != nil && n.LandmarkID() != 0 {
			names = append(names, name)
		}
	}
	return names
}

func advertsSent(net *sim.Network) map[identity.Name]uint64 {
	counts := map[identity.Name]uint64{}
	for _, name := range net.Names() {
		if n := net.Node(name); n != nil {
			counts[name] = n.Status().AdvertsSent
		}
	}
	return counts
}
