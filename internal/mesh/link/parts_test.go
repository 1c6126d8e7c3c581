package link

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// forms returns the frames of each way in which one parcel may be split in turn.
func forms(l *Link, parcel []byte) (all [][]frame) {
	c := &carried{Parcel: Parcel{Bytes: parcel}}
	for _, l.narrows.fine = range []narrow{{}, {misses: 1, reported: true}} {
		l.split(c)
		var frames []frame
		for i := range c.parts {
			frames = append(frames, c.part(i, c.parts))
		}
		all = append(all, frames)
	}
	return all
}

func TestPartsOfBothSplitsInAnyOrderMakeTheParcel(t *testing.T) {
	l, dice := settledPair(1, ms, 0).ends[0].At(0), rand.NewChaCha8([32]byte{})
	l.session.takesFine = true
	for size := finePart + 1; size <= MaxParcel; size++ {
		parcel := make([]byte, size)
		dice.Read(parcel)
		both := forms(l, parcel)
		if coarse, fine := len(both[0]), len(both[1]); coarse != fine && fine <= coarseParts || len(both[1][0].parcel) > finePart {
			t.Fatalf("%d bytes go in %d parts, and then in %d", size, coarse, fine)
		}
		frames, receiver, made := slices.Concat(both...), new(session), 0
		rand.New(dice).Shuffle(len(frames), func(i, j int) { frames[i], frames[j] = frames[j], frames[i] })
		for _, f := range frames {
			read, err := readFrame(f.append(nil))
			if err != nil {
				t.Fatal(size, err)
			}
			if got := receiver.assemble(1, read); got != nil {
				if made++; !bytes.Equal(got, parcel) {
					t.Fatalf("%d bytes came out wrong", size)
				}
			}
		}
		if made == 0 {
			t.Fatalf("%d bytes never came out", size)
		}
	}
}

func TestAFriendOfTheLastReleaseGetsNoMoreThanThreeParts(t *testing.T) {
	l := settledPair(1, ms, 0).ends[0].At(0)
	for size := finePart + 1; size <= MaxParcel; size++ {
		if parts := len(forms(l, make([]byte, size))[1]); parts > 3 {
			t.Fatalf("%d bytes go in %d parts", size, parts)
		}
	}
}

// A stated is a place behind another transport.
type stated struct {
	Endpoint
	transport Transport
}

func (s stated) Transport() Transport { return s.transport }

func pairOver(transport Transport) *pair {
	p := newPair(1)
	for i, e := range p.ends {
		e.address = stated{e.address, transport}
		p.ends[1-i].At(0).Configure(0, e.address, 1000)
	}
	p.run(time.Second)
	return p
}

func TestNoPacketIsLongerThanItsTransportTakes(t *testing.T) {
	for _, mtu := range []int{LeastMTU, 436, 437, 800} {
		p := pairOver(Transport{MTU: mtu})
		p.loss = 0.1
		for p.ends[0].padding = 0; p.ends[0].padding < 1180; p.ends[0].padding += 10 {
			p.ends[0].send(1)
			p.run(time.Second)
		}
		if len(p.ends[1].got) != 118 || slices.ContainsFunc(p.overheard, func(f inFlight) bool { return len(f.packet) > mtu }) {
			t.Errorf("MTU %d: %d parcels arrived, or a packet was too long", mtu, len(p.ends[1].got))
		}
	}
}

func TestALosslessTransportRepeatsOnlyWhatIsShownLost(t *testing.T) {
	p := pairOver(Transport{MTU: MaxPacket, Lossless: true})
	e := p.ends[0]
	sendings := func() int {
		return len(slices.DeleteFunc(slices.Clone(p.overheard), func(f inFlight) bool { return len(f.packet) < 300 }))
	}
	e.padding, p.delay = 300, 150*ms
	e.send(1)
	if p.run(2 * time.Second); e.acked != 1 || sendings() != 1 {
		t.Errorf("a late parcel was sent %d times", sendings())
	}
	p.loss = 1
	e.send(1)
	p.run(10 * ms)
	p.loss = 0
	if p.run(3 * time.Second); e.acked != 2 {
		t.Error("a parcel that went with its connection was not sent again")
	}
	p.loss = 1
	e.send(1)
	if p.run(4 * time.Second); e.At(0).State().InCircuit() {
		t.Error("a dead link is still in the circuit")
	}
}

func TestALinkThatLosesMostPacketsSendsItsParcelsWhole(t *testing.T) {
	whole, parts := 0, 0
	for seed := range uint64(10) {
		p := settledPair(seed, 2*ms, 100_000)
		p.loss = 0.85
		for !p.ends[0].At(0).Ruined() && p.now < 5*time.Minute {
			p.ends[0].send(20)
			p.trickle(100 * ms)
		}
		p.ends[0].padding = 900
		p.ends[0].send(200)
		p.run(5 * time.Second)
		for _, f := range p.overheard {
			if len(f.packet) > 900 {
				whole++
			} else if len(f.packet) > 100 {
				parts++
			}
		}
	}
	if 100*parts >= whole {
		t.Errorf("%d packets had a whole parcel, and %d a part", whole, parts)
	}
}
