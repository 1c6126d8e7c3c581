package relay

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

// A landmark that comes and goes all the time is news of the quick kind.
func TestQuickBatchesAreFewAndTheLastWordStillArrives(t *testing.T) {
	const landmark, seconds = wire.ID(1), 10
	n := newNetwork(2, [3]int{0, 1, 8000})
	from, to := n.stations[0], n.stations[1]
	before := from.Fields.AdvertsSent
	for step := range field.Level(100 * seconds) {
		from.Fields.Hold(n.now, landmark, field.Top-step%7*10*field.Neper)
		n.run(10 * time.Millisecond)
	}
	const ticks, quick = 5 * seconds, int(seconds*time.Second/quickGap) + burst
	if told := from.Fields.AdvertsSent - before; told > uint64(ticks+quick) {
		t.Errorf("%d adverts in %d s", told, seconds)
	}
	n.run(10 * time.Second)
	if got, want := to.Fields.FriendLevel(landmark, 0), from.Fields.Level(landmark); got != want {
		t.Errorf("the friend has level %d, and not %d", got, want)
	}
}

func TestBetterWaysShareABeatThatSlowsWithLag(t *testing.T) {
	for lag, gap := range map[time.Duration]time.Duration{firstLag: betterBeat, shortOfTime: time.Second} {
		last := teller{tellAt: time.Hour + 70*time.Millisecond}
		at, _ := last.turn(last.tellAt, field.Better|field.Routine, lag, false)
		if at%betterBeat != 0 || (at-last.tellAt-gap).Abs() > betterBeat/2 {
			t.Errorf("with a lag of %v the next batch waits %v", lag, at-last.tellAt)
		}
		if at, _ := last.turn(last.tellAt, field.Better|field.Quick, lag, false); at > last.tellAt {
			t.Errorf("with a lag of %v a better way holds up quick news", lag)
		}
	}
}

// The network loses a datagram in fifty, and no link repeats a lazy parcel.
func TestLazyBatchesThatAreLostAreMadeGood(t *testing.T) {
	n := newNetwork(2, [3]int{0, 1, 8000})
	from, to := n.stations[0], n.stations[1]
	const fields = 400
	for i := range wire.ID(fields) {
		from.Fields.Hold(n.now, 2*i+1, field.Top)
		n.run(300 * time.Millisecond)
	}
	n.run(10 * time.Second)
	for i := range wire.ID(fields) {
		if to.Fields.Level(2*i+1) == field.None {
			t.Fatalf("field %d never came", i)
		}
	}
}

// Each letter fills the link for a step, but the link is only a third used.
func TestSingleLettersDoNotPriceAThinLink(t *testing.T) {
	const kbitPerS = 32
	n := newNetwork(2, [3]int{0, 1, kbitPerS})
	from := n.stations[0]
	for range 10 {
		for range 30 {
			n.send(0, 1)
		}
		for range 40 {
			if n.run(100 * time.Millisecond); from.ports[0].toll.Nepers > 0 {
				t.Fatalf("the price is %.1f nepers at %v", from.ports[0].toll.Nepers, n.now)
			}
		}
	}
}
