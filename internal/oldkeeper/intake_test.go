package keeper

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/post"
)

// twoParcels has the owner send one parcel behind another, and returns the frames of each, which have not arrived.
func twoParcels(t *testing.T, r *rig) (first, second []post.Datagram) {
	var frames [2][]post.Datagram
	for i, key := range []string{"f1", "f2"} {
		r.a.Put(key, make([]byte, largeBatch))
		for range 5 {
			r.run(1)
			frames[i], r.flying = append(frames[i], r.flying...), nil
		}
	}
	if n := len(r.a.friends[0].feed.shipments); n != 2 {
		t.Fatalf("%d parcels are on their way", n)
	}
	return frames[0], frames[1]
}

func TestAParcelThatOvertakesAnotherWaitsForIt(t *testing.T) {
	r := newRig(t)
	before := r.b.shelf("a")
	first, second := twoParcels(t, r)
	r.flying = second
	if r.run(10); r.b.shelf("a") != before {
		t.Fatal("the copy has changed without the first parcel")
	}
	r.flying, r.sent = first, nil
	r.run(10)
	if resent := slices.ContainsFunc(r.sent, func(d post.Datagram) bool { return d.From == "a" }); resent || r.a.Safe() < r.a.Ticket() {
		t.Errorf("safe through %d of %d; sent again: %v", r.a.Safe(), r.a.Ticket(), resent)
	}
}

func TestAWaitingParcelIsDroppedOnceAnotherBootHasAsked(t *testing.T) {
	r := newRig(t)
	first, second := twoParcels(t, r)
	for _, d := range slices.Concat(second, first) {
		r.b.Receive(r.now, d)
	}
	answered := r.b.shelf("a").place
	r.boot(t, r.a, "b")
	r.b.Receive(r.now, post.Datagram{From: "a", Class: post.Upkeep, Payload: r.a.header(kindAsk)})
	r.b.Flush(r.now)
	if r.run(1); r.b.shelf("a").place != answered {
		t.Error("a dead boot's parcel has changed the copy")
	}
}

func TestAnIntakeIsBounded(t *testing.T) {
	for _, count := range []int{2, maxFrames / 3, maxFrames} {
		var in intake
		for id := range uint64(3 * mostParcels) {
			fr := frame{id: 1 + id, count: count, data: []byte{1}}
			if in.find(fr).put(fr); len(in.parcels) > mostParcels || in.frames() > maxFrames {
				t.Fatalf("%d parcels and %d frames", len(in.parcels), in.frames())
			}
		}
	}
}
