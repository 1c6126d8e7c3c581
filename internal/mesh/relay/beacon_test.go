package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

var testAuthority = identity.NewKeys(identity.Seed{1})

func beaconOf(authority identity.Keys, name identity.Name, serial uint64) beacon {
	keys := identity.NewKeys(identity.Seed{}.Derive(string(name)))
	b := beacon{serial: serial, calls: name.ID(), origin: identity.Issue(authority, name, keys.Public())}
	b.signature = keys.Sign(beaconPurpose, b.claim())
	return b
}

// beaconRelay also returns a way to hand it a beacon, which reports where the clinic's trail then leads.
func beaconRelay() (*Relay, func(now time.Duration, slot int, payload []byte) int) {
	r, _ := testRelay()
	r.self.Authority = testAuthority.Public().Verify
	return r, func(now time.Duration, slot int, payload []byte) int {
		(*carrier)(r).Deliver(now, slot, 1, parcelOf(&Packet{Kind: Beacon, From: r.Links.At(slot).ID, To: Address{ID: r.id}, Payload: payload}))
		if t := r.trails.find(now, identity.Name("clinic").ID()); t != nil {
			return r.Links.Find(t.by).Slot
		}
		return -1
	}
}

func TestOnlyAGenuineAndNewerBeaconMovesATrail(t *testing.T) {
	_, hear := beaconRelay()
	first := beaconOf(testAuthority, "clinic", 5)
	altered, borrowed := first, beaconOf(testAuthority, "liar", 9)
	altered.serial, borrowed.origin = 9, first.origin
	for _, step := range []struct {
		what string
		beacon
		slot, want int
	}{
		{"the first", first, 0, 0},
		{"its copy", first, 1, 0},
		{"an older one", beaconOf(testAuthority, "clinic", 4), 1, 0},
		{"an altered one", altered, 1, 0},
		{"another member's signature", borrowed, 1, 0},
		{"another authority's", beaconOf(identity.NewKeys(identity.Seed{2}), "clinic", 9), 1, 0},
		{"the next", beaconOf(testAuthority, "clinic", 6), 2, 2},
	} {
		if got := hear(0, step.slot, step.encode()); got != step.want {
			t.Fatalf("after %s the trail leads to friend %d", step.what, got)
		}
	}
	if hear(TrailLife, 0, nil) >= 0 {
		t.Fatal("the trail has outlived its time")
	}
}

func TestOneMembersBeaconsAreRationed(t *testing.T) {
	r, hear := beaconRelay()
	for serial := range uint64(100) {
		b, forged := beaconOf(testAuthority, "liar", 1+serial), beaconOf(testAuthority, "clinic", serial)
		forged.serial++
		hear(0, 0, b.encode())
		hear(0, 1, forged.encode())
	}
	if taken := r.trails.find(0, identity.Name("liar").ID()).serial; taken != 4*ownBurst || r.BadParcels != 2*linkBurst {
		t.Fatalf("%d were taken, and %d forged ones checked", taken, r.BadParcels)
	}
	if b := beaconOf(testAuthority, "clinic", 1); hear(0, 2, b.encode()) != 2 {
		t.Fatal("another's beacon was refused")
	}
}

func FuzzBeacon(f *testing.F) {
	genuine := beaconOf(testAuthority, "clinic", 1)
	f.Add(genuine.encode())
	f.Add(genuine.claim())
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, hear := beaconRelay()
		b, err := readBeacon(payload)
		if laid := hear(0, 0, payload[:min(len(payload), MaxPayload)]) == 0; laid != (err == nil && b == genuine) {
			t.Fatalf("a trail was laid: %v", laid)
		}
	})
}
