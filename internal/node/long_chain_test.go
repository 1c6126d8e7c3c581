package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// The fields and three crossings need 23 of the 30 seconds.
func TestALineOf400MastsResumesInTime(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const masts = 400
	var links []sim.Link
	for i := range masts - 1 {
		links = append(links, cable(nth(i), nth(i+1), 8*time.Millisecond, 256))
	}
	net, err := sim.New(links, sim.Options{Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.Run(200 * time.Second)
	net.Cut(nth(masts/2), nth(masts/2+1))
	net.Run(30 * time.Second)
	var ends []identity.Name
	for i := range 5 {
		west, east := nth(i), nth(masts-1-i)
		net.Send(west, offer(east, 200))
		net.Send(east, offer(west, 200))
		ends = append(ends, west, east)
		net.Run(2 * time.Second)
	}
	net.Restore(nth(masts/2), nth(masts/2+1))
	waits := func(name identity.Name) bool { return len(net.Inbox(name)) == 0 }
	if !net.RunUntil(30*time.Second, func() bool { return !slices.ContainsFunc(ends, waits) }) {
		t.Error("a letter has not arrived 30 s after the repair")
	}
}

// The round trip is 8 s. Along a longer chain, repeats would crowd round the first try and slow it at every hop.
func TestAFarNameIsNotAskedAgainBeforeItCanAnswer(t *testing.T) {
	const masts = 40
	var links []sim.Link
	for i := range masts - 1 {
		links = append(links, cable(nth(i), nth(i+1), 100*time.Millisecond, 256))
	}
	for seed := range uint64(2) {
		net := settled(t, seed, links...)
		net.Run(time.Minute)
		middle := func() uint64 { return net.Counters(nth(masts/2), nth(masts/2+1)).OtherBytes }
		before := middle()
		deliver(t, net, nth(0), nth(masts-1), 30*time.Second)
		if crossed := middle() - before; crossed > 1900 {
			t.Errorf("seed %d: a short letter took %d bytes of the middle link", seed, crossed)
		}
	}
}
