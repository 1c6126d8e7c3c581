package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

const healAt = 5 * time.Hour

// regain brings some of a large network's landmarks in reach.
func (d *desk) regain(now time.Duration, from, to int) {
	for n := from; n < to; n++ {
		d.relay.Fields.Hold(now, wire.ID(n+1)<<32|1, field.Top)
	}
}

// healedDesk has yet to review the heal.
func healedDesk(before, after int) *desk {
	d := newDesk()
	d.relay.Fields.Hold(0, d.id|1, field.None)
	d.regain(0, 0, before)
	d.listLandmarks(0)
	d.regain(healAt, before, after)
	return d
}

func slowHeal(before, after int) *desk {
	d := healedDesk(before, after)
	d.listLandmarks(healAt)
	d.heals.ruling.slow = true
	return d
}

// turns counts, by the second of the heal, the turns of a letter from each tenth of a second of an outage.
func (d *desk) turns(outage time.Duration) (bySecond [30]int, last time.Duration) {
	for waited := freshFor; waited < outage; waited += time.Second / 10 {
		wait := d.Turn(healAt, healAt-waited, healAt, wire.Never) - healAt
		bySecond[wait/time.Second]++
		last = max(last, wait)
	}
	return bySecond, last
}

func TestFreshMailGoesFirstWhenARouteReturns(t *testing.T) {
	d := healedDesk(150, 300)
	if at := d.Turn(healAt, healAt-time.Second, healAt, wire.Never); at > healAt {
		t.Errorf("fresh mail waits %v", at-healAt)
	}
	if at := d.Turn(healAt, healAt-10*time.Second, healAt, wire.Never); at < healAt+firstTurn {
		t.Errorf("old mail waits %v", at-healAt)
	}
	if _, last := d.turns(time.Hour); last > 2*time.Second {
		t.Errorf("with idle processors, some mail waits %v", last)
	}
}

func TestShortProcessorsGetABacklogEvenlyAndInTime(t *testing.T) {
	for _, outage := range []time.Duration{110 * time.Second, 4 * time.Hour} {
		bySecond, last := slowHeal(150, 300).turns(outage)
		for second, letters := range bySecond {
			if letters > int(10*outage.Seconds())/15 || second < 2 && letters > 0 || last > longTurns {
				t.Fatalf("after %v the turns are %v", outage, bySecond)
			}
		}
	}
	for _, before := range []int{6, 294} {
		if _, last := slowHeal(before, 300).turns(time.Minute); last > 2*advertsPass {
			t.Errorf("mail across a small town's cut waits %v where %d landmarks were left", last, before)
		}
	}
}

func TestLaterLandmarksNeitherEndTheTurnsNorPutThemOff(t *testing.T) {
	d := slowHeal(100, 200)
	turn := func(now time.Duration) time.Duration { return d.Turn(now, healAt-100*time.Second, healAt, wire.Never) }
	first := turn(healAt)
	if d.regain(healAt+4*time.Second, 200, 201); turn(healAt+4*time.Second) != first {
		t.Error("one more landmark has moved a turn")
	}
	if d.regain(healAt+8*time.Second, 201, 400); turn(healAt+8*time.Second) > first {
		t.Error("a second heal has put off a turn of the first")
	}
}
