package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func TestALongLossyWayCarriesMailSoonAfterALongCut(t *testing.T) {
	knownissue.Expect(t, "Mail can be late when many poor links return from a long cut")
	for first := uint64(0); first < 300; first += 20 { // about one in fifty is late
		if took := afterALongCut(t, first); took[len(took)-1] > 30*time.Second {
			t.Fatalf("the letters took %v", took)
		}
	}
}

// The links join in 5 s, and a round trip takes 8 s. There is time for a question and the letter, and no more.
func TestALongLossyWayUsuallyWastesNoTimeAfterALongCut(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if took := afterALongCut(t, 0); took[len(took)/2] > 25*time.Second {
		t.Errorf("the letters took %v", took)
	}
}

// afterALongCut returns how long a letter took on each of many seeds, the quickest first.
func afterALongCut(t *testing.T, first uint64) (took []time.Duration) {
	const hops = 12
	name := func(i int) identity.Name { return identity.Name(fmt.Sprint("n", i)) }
	for seed := range uint64(20) {
		var links []sim.Link
		for i := range hops {
			links = append(links, cable(name(i), name(i+1), 100*ms, 1000))
			links[i].Loss = 0.49
		}
		net, err := sim.New(links, sim.Options{Seed: first + seed})
		if err != nil {
			t.Fatal(err)
		}
		net.Settle(sim.SettleLimit) // such a way may never be quiet; the first letter shows that it works
		deliver(t, net, name(0), name(hops), time.Minute)
		for i := range hops {
			net.Cut(name(i), name(i+1))
		}
		net.Run(2 * time.Minute)
		net.Send(name(0), mail.Offer{To: name(hops), Body: []byte("after")})
		for i := range hops {
			net.Restore(name(i), name(i+1))
		}
		began := net.Now()
		net.RunUntil(2*time.Minute, func() bool { return len(net.Inbox(name(hops))) == 2 })
		took = append(took, (net.Now() - began).Round(time.Second))
	}
	slices.Sort(took)
	return took
}
