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

// lagUntil is a shortage of processors that ends that long after the heal.
type lagUntil time.Duration

const idle, starved = lagUntil(0), lagUntil(time.Hour)

// leaves returns how long after the heal a letter does that had waited so long by then, and asks again when it is told to.
func (d *desk) leaves(from, waited time.Duration, l lagUntil) time.Duration {
	for now := healAt + from; ; {
		lag := time.Duration(0)
		if now < healAt+time.Duration(l) {
			lag = 5 * fullLag
		}
		at := d.turn(now, healAt-waited, healAt, wire.Never, lag)
		if at <= now {
			return now - healAt
		}
		now = at
	}
}

// turns counts, by the second of the heal, the turns of a letter from each tenth of a second of an outage.
func (d *desk) turns(outage time.Duration, l lagUntil) (bySecond [30]int, last time.Duration) {
	d.listLandmarks(healAt)
	for waited, fresh := freshFor, *d.heals.ruling; waited < outage; waited += time.Second / 10 {
		*d.heals.ruling = fresh
		wait := d.leaves(0, waited, l)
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
	if _, last := d.turns(time.Hour, idle); last > 2*time.Second {
		t.Errorf("with idle processors, some mail waits %v", last)
	}
}

func TestShortProcessorsGetABacklogEvenlyAndInTime(t *testing.T) {
	for _, outage := range []time.Duration{110 * time.Second, 4 * time.Hour} {
		bySecond, last := healedDesk(150, 300).turns(outage, starved)
		for second, letters := range bySecond {
			if letters > int(10*outage.Seconds())/15 || second < 2 && letters > 0 || last > longTurns {
				t.Fatalf("after %v the turns are %v", outage, bySecond)
			}
		}
	}
	for _, before := range []int{6, 294} {
		if _, last := healedDesk(before, 300).turns(time.Minute, starved); last > 2*advertsPass {
			t.Errorf("mail across a small town's cut waits %v where %d landmarks were left", last, before)
		}
	}
}

func TestABacklogSpeedsUpWhenTheLagEnds(t *testing.T) {
	bySecond, last := healedDesk(150, 300).turns(110*time.Second, lagUntil(4*time.Second))
	if last > 6*time.Second || bySecond[0]+bySecond[1] > 0 || bySecond[2]+bySecond[3] > 150 {
		t.Errorf("with lag for 4 s the turns are %v", bySecond)
	}
}

func TestLaterLandmarksNeitherEndTheTurnsNorPutThemOff(t *testing.T) {
	const waited = 100 * time.Second
	first := healedDesk(100, 200).leaves(0, waited, starved)
	d := healedDesk(100, 200)
	d.listLandmarks(healAt)
	if d.regain(healAt+4*time.Second, 200, 201); d.leaves(4*time.Second, waited, starved).Round(time.Millisecond) != first.Round(time.Millisecond) {
		t.Error("one more landmark has moved a turn")
	}
	d = healedDesk(100, 200)
	d.listLandmarks(healAt)
	if d.regain(healAt+8*time.Second, 200, 400); d.leaves(8*time.Second, waited, starved) > max(first, 8*time.Second)+time.Millisecond {
		t.Error("a second heal has put off a turn of the first")
	}
}
