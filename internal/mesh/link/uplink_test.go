package link

import "testing"

func TestLazyParcelsNeverHoldTheSharedWindowShut(t *testing.T) {
	p := settledPair(1, 8*ms, 1000)
	e := p.ends[0]
	e.send(1)
	p.run(100 * ms)
	e.At(0).send(p.now, &carried{Parcel: Parcel{Bytes: make([]byte, 500), Lazy: true}, seq: 100, done: true}, ackLater)
	e.uplink.window = 100
	e.send(1)
	if p.run(50 * ms); e.acked != 2 {
		t.Errorf("%d parcels have crossed", e.acked)
	}
}

// The friend keeps talking, so no ping is due, and it is a bare acknowledgement that overtakes the lost parcel.
func TestAParcelThatAGapShowsLostLeavesTheSharedWindow(t *testing.T) {
	p := settledPair(1, 8*ms, 1000)
	e := p.ends[0]
	e.uplink.window, e.padding, p.loss = 100, 500, 1
	e.send(1)
	p.run(5 * ms)
	p.loss = 0
	e.At(0).transmit(p.now, &frame{}, nil)
	if p.run(100 * ms); e.acked != 1 {
		t.Error("the parcel was not sent again")
	}
}
