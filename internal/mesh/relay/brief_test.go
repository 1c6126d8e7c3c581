package relay

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

func TestABriefFrontSaysWhatTheUsualOneDoes(t *testing.T) {
	for name, c := range map[string]struct {
		Packet
		spares int
	}{
		"a question":      {Packet{Patient: true, Behind: 256, Congested: true}, 4},
		"an answer":       {Packet{Kind: Signal, MadeAt: time.Second, far: true, Hops: mostBriefHops - 1}, 3},
		"a receipt":       {Packet{Kind: Signal, Leisurely: true, near: true}, 0},
		"from far away":   {Packet{Patient: true, Hops: mostBriefHops}, 0},
		"a repeat":        {Packet{Patient: true, Repeat: true}, 0},
		"a twin":          {Packet{Patient: true, Upkeep: true}, 0},
		"of another kind": {Packet{Kind: Directory, far: true}, 0},
	} {
		p := c.Packet
		p.From, p.To, p.Payload = 2, Address{ID: 4}, []byte("text")
		usual := parcelOf(&p)
		p.thin = true
		brief := parcelOf(&p)
		if a, b := readOne(new(phrases), usual, 1), readOne(new(phrases), brief, 1); a == nil || !reflect.DeepEqual(a, b) || len(usual)-len(brief) != c.spares {
			t.Errorf("%s: %x is read as %+v, and %x as %+v", name, usual, a, brief, b)
		}
	}
}

func TestAnOldFriendsPacketOfTheBriefKindSpoilsNoOther(t *testing.T) {
	r, host := testRelay()
	parcel := parcelOf(&Packet{Kind: briefKind, To: Address{ID: 2}, Patient: true})
	parcel = new(phrases).append(parcel, &Packet{Kind: Signal, To: Address{ID: r.id}}, 0, time.Minute)
	(*carrier)(r).Deliver(0, 0, 1, parcel)
	if r.Advance(0); len(host.arrived) != 1 || len(r.stranded) > 0 {
		t.Errorf("%d packets were handed over, and %d are to be passed on", len(host.arrived), len(r.stranded))
	}
}

func FuzzBriefFront(f *testing.F) {
	f.Add(byte(briefKind|upkeepBit), []byte{0xf3, 9, 1, 2, 3})
	f.Fuzz(func(t *testing.T, first byte, rest []byte) {
		in := wire.NewReader(rest)
		flags, hops, options := readBrief(first, in)
		p := Packet{Kind: Kind(flags & kindMask), Congested: flags&congestedBit != 0, near: flags&nearBit != 0}
		again, ok := p.appendBrief(nil, hops, options)
		if in.Err() == nil && (!ok || !bytes.HasPrefix(rest, again[1:]) || again[0] != first&^kindMask|briefKind) {
			t.Fatalf("%x %x comes back as %x", first, rest, again)
		}
	})
}

func TestAFrameIsFilledFromBehindAPacketThatIsTooLong(t *testing.T) {
	r, _ := testRelay()
	long, itsNext, other := &Packet{From: 2, Payload: make([]byte, 300)}, &Packet{From: 2, Payload: make([]byte, 10)}, &Packet{From: 4, Payload: make([]byte, 300)}
	port, short := &r.ports[0], func(p *Packet) bool { return len(p.Payload) < 100 }
	for _, p := range []*Packet{long, itsNext, other} {
		r.enqueue(0, 0, p)
	}
	if port.advanceFiller(short) {
		t.Error("a sender's packets change their order")
	}
	filler := &Packet{From: 6, Payload: make([]byte, link.MaxParcel/2)}
	r.enqueue(0, 0, filler)
	filler.Payload = nil
	if !port.advanceFiller(short) || r.dequeue(0, 0, short) != filler || r.dequeue(0, 0, nil) != long {
		t.Error("it does not go first")
	}
}

func TestOnlyAThinLinkLeavesOutTheZerosOfAShortTag(t *testing.T) {
	p := Packet{From: 2, To: Address{ID: 4}, Payload: []byte("text\x00\x00\x00\x00\x00\x00\x00\x00tag here")}
	usual := parcelOf(&p)
	p.thin, p.onAir = true, true
	brief, measured := parcelOf(&p), new(phrases).size(&p)
	if read := readOne(new(phrases), brief, 1); read == nil || !bytes.Equal(read.Payload, p.Payload) || len(usual)-len(brief) != TagZeros {
		t.Errorf("%x became %x, which is read as %+v", usual, brief, read)
	}
	if measured < len(brief)-1 || measured > len(brief)+2 {
		t.Errorf("it takes %d bytes, and was measured as %d", len(brief)-1, measured)
	}
}

func FuzzBriefRest(f *testing.F) {
	f.Add([]byte("\x05hitag here"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		in := wire.NewReader(encoded)
		rest := readBriefRest(in, MaxPayload)
		if in.Err() == nil && (len(rest) > MaxPayload || !bytes.Equal(rest, readBriefRest(wire.NewReader(appendBriefRest(nil, rest)), MaxPayload))) {
			t.Fatalf("%x is read as %x", encoded, rest)
		}
	})
}
