package relay

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mesh/link"
	"harborline.example/voltmesh/internal/wire"
)

// readOne reads the first packet of a parcel.
func readOne(t *phrases, parcel []byte, seq uint32) *Packet {
	in := wire.NewReader(parcel)
	in.Byte()
	return t.read(in.Byte(), in, seq)
}

func letterOf(sender, destination, size int) *Packet {
	address := func(node int) Address {
		return Address{wire.ID(2 * node), Anchors{wire.ID(1 + node%50*2), wire.ID(101 + node%7*2), wire.ID(201 + node%11*2)}}
	}
	head := wire.AppendID(make([]byte, 140), wire.ID(sender))
	return &Packet{From: address(sender).ID, FromAnchors: address(sender).Anchors, To: address(destination),
		Payload: append(head, make([]byte, size)...), Head: len(head)}
}

func TestALinkSaysAnAddressOrAHeadOnce(t *testing.T) {
	n := newNetwork(2, [3]int{0, 1, 250})
	sender, l := n.stations[0], n.stations[0].Links.At(0)
	cost := func() uint64 {
		p, before := letterOf(1, 2, 100), l.MailBytes
		p.To.ID, p.Payload[0] = n.stations[1].id, 1
		sender.Send(n.now, p)
		n.run(time.Second)
		return l.MailBytes - before
	}
	if first, later := cost(), min(cost(), cost()); first < 300 || later > link.Overhead+108 {
		t.Errorf("100 bytes cost %d, and later %d", first, later)
	}
	friend := n.stations[1]
	friend.Relay = New(friend.self, [32]byte{9}, friend)
	friend.AddFriend(sender.self.Certificate).Configure(n.now, sender.address, 250)
	clear(n.arrived)
	if n.run(10 * time.Second); cost() < 300 || len(n.arrived) != 1 || friend.BadParcels > 0 {
		t.Errorf("a friend that had restarted got %d packets, and %d bad parcels", len(n.arrived), friend.BadParcels)
	}
}

// Parcels and their acknowledgements are lost and overtaken, some by minutes, while numbers change hands.
func TestAPhraseIsNeverMisread(t *testing.T) {
	long.Test(t)
	type parcel struct {
		p     *Packet
		bytes []byte
		seq   uint32
		at    time.Duration
	}
	for seed := range uint64(4) {
		dice, sender, receiver := rand.New(rand.NewPCG(seed, 0)), new(phrases), new(phrases)
		var air []parcel
		unread, gap := 0, 100*time.Millisecond>>(2*seed) // the last runs out of numbers
		for i := range 40_000 {
			now, delay := time.Duration(i)*gap, time.Duration(dice.Int64N(int64(time.Second)))
			if dice.IntN(100) == 0 {
				delay *= 100
			}
			p := letterOf(dice.IntN(1+dice.IntN(5000)), i/100+dice.IntN(20), dice.IntN(MaxPayload-145))
			room := sender.size(p)
			b := sender.append(make([]byte, link.MaxParcel-room), p, now, shortestPhraseLife)
			if len(b) > link.MaxParcel {
				t.Fatalf("a packet overran its parcel by %d bytes", len(b)-link.MaxParcel)
			}
			if p.packedAt = now; dice.IntN(5) > 0 {
				air = append(air, parcel{p, b[link.MaxParcel-room:], uint32(i + 1), now + delay})
			}
			air = slices.DeleteFunc(air, func(a parcel) bool {
				if a.at > now {
					return false
				}
				in := wire.NewReader(a.bytes)
				switch got := receiver.read(in.Byte(), in, a.seq); {
				case got == nil && now-a.p.packedAt >= shortestPhraseLife:
					unread++
				case got == nil || got.source() != a.p.source() || got.To != a.p.To || got.Head != a.p.Head || !bytes.Equal(got.Payload, a.p.Payload):
					t.Fatalf("seed %d: %+v was read as %+v", seed, a.p, got)
				}
				sender.acknowledged(now, a.p)
				return true
			})
		}
		if held := len(receiver.theirHeads); seed == 0 && (unread == 0 || held > 400) || held > mostPhrases {
			t.Errorf("seed %d: %d heads are held, and %d packets came too late", seed, held, unread)
		}
	}
}

func TestWhatALaterVersionAddsIsPassedOnOrSkipped(t *testing.T) {
	r, host := testRelay()
	later := []byte{40<<2 | 2, 7, 7}
	(*carrier)(r).Deliver(0, 0, 1, []byte{200, 1, 2, 3})
	(*carrier)(r).Deliver(0, 0, 2, parcelOf(&Packet{Kind: kinds + 1, To: Address{ID: r.id}}))
	(*carrier)(r).Deliver(0, 0, 3, parcelOf(&Packet{Kind: kinds + 1, To: Address{ID: 2}, Cramped: true, later: later}))
	if r.Advance(0); r.BadParcels > 0 || len(host.arrived) > 0 || len(r.stranded) != 1 {
		t.Fatalf("%d bad parcels, %d packets handed over, %d to pass on", r.BadParcels, len(host.arrived), len(r.stranded))
	}
	if p := readOne(new(phrases), parcelOf(r.stranded[0]), 1); p.Kind != kinds+1 || !p.Cramped || !bytes.Equal(p.later, later) {
		t.Errorf("it goes on as %+v", p)
	}
}

func TestAParcelIsFilledFromOtherLanes(t *testing.T) {
	r, _ := testRelay()
	for range 20 {
		r.enqueue(0, 0, &Packet{From: 2, Payload: make([]byte, 800)})
		r.enqueue(0, 0, &Packet{From: 4, Kind: Signal, Payload: make([]byte, 50)})
		r.enqueue(0, 0, &Packet{From: 6, Kind: Directory, Upkeep: true, Payload: make([]byte, 50)})
	}
	parcels := 0
	for ; r.Queued(0) > 0; parcels++ {
		r.pack(0, 0)
	}
	if parcels > 26 {
		t.Errorf("20 bodies and 40 small packets took %d parcels", parcels)
	}
}

func BenchmarkEnvelope(b *testing.B) {
	sender, receiver, packets := new(phrases), new(phrases), make([]*Packet, 100)
	for i := range packets {
		packets[i] = letterOf(i, i+100, 300)
	}
	parcel := make([]byte, 1, link.MaxParcel)
	for i := 0; b.Loop(); i++ {
		p := packets[i%len(packets)]
		readOne(receiver, sender.append(parcel, p, 0, time.Minute), uint32(i+1))
		sender.acknowledged(0, p)
	}
}
