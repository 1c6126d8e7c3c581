package relay

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

func TestADateCrossesBetweenAnyTwoClocks(t *testing.T) {
	clocks := []time.Duration{time.Second, dateRound - time.Millisecond, dateRound, dateRound + time.Minute, 10_000 * time.Hour}
	for _, theirs := range clocks {
		for _, ours := range clocks {
			for _, age := range []time.Duration{-3 * time.Millisecond, 0, time.Minute, 2 * time.Hour} {
				sent, got := Packet{MadeAt: theirs - age}, Packet{}
				got.readOptions(sent.appendOptions(nil))
				if got.redate(ours, theirs-ours, true); got.MadeAt != ours-age {
					t.Errorf("from %s to %s, %s became %s", theirs, ours, age, ours-got.MadeAt)
				}
				if got.redate(ours, 0, false); got.MadeAt != 0 {
					t.Error("it kept a date by an unknown clock")
				}
			}
		}
	}
}

func TestADateNeverOverfillsAParcel(t *testing.T) {
	full := Packet{Payload: make([]byte, MaxPayload)}
	for size := MaxPayload - 2*dateSize; size <= MaxPayload; size++ {
		if p := (Packet{MadeAt: time.Hour, Payload: full.Payload[:size]}); p.plainSize() > full.plainSize() || len(p.appendOptions(nil)) != p.plainSize()-maxEnvelope-size {
			t.Errorf("%d bytes take %d", size, p.plainSize())
		}
	}
}

func TestADateCrossesALossyLinkThatHasJustComeUp(t *testing.T) {
	for seed := range uint64(60) {
		n := newNetwork(2)
		n.loss, n.dice = 0.5+0.05*float64(seed%4), rand.New(rand.NewPCG(seed, 1))
		a, b := n.stations[0], n.stations[1]
		l := a.AddFriend(b.self.Certificate)
		l.Configure(n.now, b.address, 1000)
		b.AddFriend(a.self.Certificate).Configure(n.now, a.address, 1000)
		made := map[uint32]time.Duration{}
		b.Watch = func(step Step, _ *link.Link, p *Packet) {
			if step == Came && p.Kind == Body && (p.MadeAt-made[binary.BigEndian.Uint32(p.Payload)]).Abs() > 50*time.Millisecond {
				t.Fatalf("seed %d: a packet came at %s with the date %s", seed, n.now, p.MadeAt)
			}
		}
		for ; len(n.arrived) < 5; n.run(10 * time.Millisecond) {
			if n.now > 2*time.Minute {
				t.Fatalf("seed %d: %d packets have come", seed, len(n.arrived))
			}
			if l.State().InCircuit() {
				n.sent++
				made[n.sent] = n.now
				a.Send(n.now, &Packet{To: Address{ID: b.id}, MadeAt: n.now, Payload: binary.BigEndian.AppendUint32(nil, n.sent)})
			}
		}
	}
}
