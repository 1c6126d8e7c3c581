package link

import (
	"testing"
	"time"
)

// Each end has an IPv6 and an IPv4 address, and only the left knows the other's.
func TestALossyLinkMovesToTheFriendsOtherAddress(t *testing.T) {
	other := func(a Endpoint) Endpoint {
		return place{a.(place).port, true}
	}
	for _, loss := range []float64{0.5, 0.85, 1} {
		for seed := range uint64(10) {
			p := newPair(seed)
			left, right := p.ends[0], p.ends[1]
			right.At(0).Configure(0, nil, 1000)
			p.run(10 * time.Second)
			left.At(0).SetSpares(p.now, []Endpoint{other(right.address)})
			p.ahead = func(f inFlight) {
				if f.to.(place).ipv4 {
					p.ends[f.to.(place).port-1].Receive(p.now, 0, other(f.from), f.packet)
				} else if p.dice.Float64() < loss {
					p.air[0].to = nil
				}
			}
			p.trickle(10 * time.Second)
			if p.expect(t, true); len(right.got) != 100 || !left.At(0).Address().(place).ipv4 {
				t.Errorf("loss %v, seed %d: %d parcels arrived, by way of %s", loss, seed, len(right.got), left.At(0).Address())
			}
		}
	}
}

func TestDialsThatFailAreAlsoTriedFromAnotherPort(t *testing.T) {
	p := newPair(1)
	var tried []time.Duration
	p.ends[0].FromOtherPort = func(Endpoint, []byte) { tried = append(tried, p.now) }
	if p.run(time.Minute); len(tried) > 0 {
		t.Fatal("a link that works was dialled from another port")
	}
	p.loss = 1
	if p.run(time.Minute); len(tried) == 0 || tried[0] > 90*time.Second || len(tried) > 10 {
		t.Errorf("it was tried at %v", tried)
	}
}
