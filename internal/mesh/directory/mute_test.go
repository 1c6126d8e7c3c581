package directory

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// ignoredFor has the desk's only anchor ignore a hello every second, and returns when it is passed over, or Never.
func (d *desk) ignoredFor(from time.Duration, id wire.ID) time.Duration {
	a := &d.anchoring
	a.chosen = []anchor{{id: id}}
	for now := from; now < from+5*time.Minute; now += time.Second {
		d.anchoring.noteHello(now, &a.chosen[0])
		d.anchoring.passOverMutes(now)
		if !slices.ContainsFunc(d.anchoring.nearest(), func(c anchor) bool { return c.id == id }) {
			return now - from
		}
	}
	return wire.Never
}

func TestAnAnchorThatWasOnlySlowIsTakenBackAndGivenLonger(t *testing.T) {
	d := newDesk()
	first := d.ignoredFor(time.Second, neighbourID)
	d.anchoring.hearAnswer(time.Minute, message{verb: verbHeard, subject: neighbourID, number: uint64(stampOf(d.record))})
	if second := d.ignoredFor(time.Minute, neighbourID); first != mutePatience || second != 2*mutePatience {
		t.Fatalf("it was passed over after %v, and then after %v", first, second)
	}
}

func TestTheLastLandmarkIsNeverPassedOver(t *testing.T) {
	d := newDesk()
	if first, last := d.ignoredFor(time.Second, neighbourID), d.ignoredFor(time.Minute, 7); first == wire.Never || last != wire.Never {
		t.Fatalf("the first was passed over after %v, and the last after %v", first, last)
	}
	d.relay.Fields.Hold(10*time.Minute, 7, field.None)
	d.listLandmarks(10 * time.Minute)
	if d.anchoring.passOverMutes(10 * time.Minute); len(d.anchoring.nearest()) != 1 {
		t.Fatal("the first was not taken back when the other had gone")
	}
}

func TestAnAnchorThatMayBeBehindASlowLinkIsWaitedFor(t *testing.T) {
	d := newDesk()
	for _, id := range []wire.ID{7, neighbourID} {
		d.relay.Fields.Hold(0, id, field.Top-40*field.Neper)
	}
	if after := d.ignoredFor(time.Second, neighbourID); after != wire.Never {
		t.Fatalf("it was passed over after %v", after)
	}
}
