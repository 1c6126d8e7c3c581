package directory

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/wire"
)

func TestAFieldIsNarrowedInSmallStepsThatAreFarApart(t *testing.T) {
	const need = 10 * field.Neper
	d := newDesk()
	for i := range wire.ID(smallNetwork) {
		d.relay.Fields.Hold(0, 2*i+2, field.Floor)
	}
	a := &d.anchoring
	a.chosen = []anchor{{id: neighbourID, distance: need}}
	d.anchoring.setReach(0, 50*field.Neper)
	var wastedUntil time.Duration
	for now := d.anchoring.narrow(time.Second); now != wire.Never; {
		was := a.reach
		next := d.anchoring.narrow(now)
		if was-a.reach != spareReach || next < now+wastedAfter {
			t.Fatalf("at %s the reach went from %d to %d, until %s", now, was, a.reach, next)
		}
		if was >= need+wastedReach {
			wastedUntil = now
		}
		now = next
	}
	if wastedUntil < wastedAfter || wastedUntil > 6*time.Minute {
		t.Errorf("much reach was wasted until %s", wastedUntil)
	}
	if a.reach != need || a.reconfirmAt == 0 {
		t.Errorf("the reach ends at %d, and is tested at %s", a.reach, a.reconfirmAt)
	}
}

func TestAFieldAmongFewIsNarrowedInOneStepAfterACalm(t *testing.T) {
	d := newDesk()
	d.anchoring.chosen = []anchor{{id: neighbourID, distance: 10 * field.Neper}}
	d.anchoring.setReach(0, 50*field.Neper)
	at := d.anchoring.narrow(time.Second)
	if d.anchoring.reach != 50*field.Neper || at < wastedAfter {
		t.Fatalf("the reach is %d, until %s", d.anchoring.reach, at)
	}
	if d.anchoring.narrow(at); d.anchoring.reach > 10*field.Neper {
		t.Errorf("the reach is still %d", d.anchoring.reach)
	}
}

func TestAMarginThatALongLeapLeftIsGivenBack(t *testing.T) {
	const distance = 10 * field.Neper
	d := newDesk()
	a := &d.anchoring
	a.chosen = []anchor{{id: neighbourID, distance: distance}}
	d.anchoring.setReach(0, 40*field.Neper)
	d.anchoring.leap(0)
	for now := time.Second; now != wire.Never; {
		was := a.reach
		if now = d.anchoring.narrow(now); was-a.reach > spareReach {
			t.Fatalf("the reach fell from %d to %d at once", was, a.reach)
		}
	}
	if a.reach > distance+2*widestMargin {
		t.Errorf("the reach stays at %d", a.reach)
	}
}

func TestAFieldAmongFewIsNarrowedInStepsIfProcessorsWereLatelySlow(t *testing.T) {
	d := newDesk()
	d.anchoring.chosen, d.anchoring.slowUntil = []anchor{{id: neighbourID, distance: 10 * field.Neper}}, slowMemory
	d.anchoring.setReach(0, 50*field.Neper)
	if d.anchoring.narrow(d.anchoring.narrow(time.Second)); d.anchoring.reach != 50*field.Neper-spareReach {
		t.Errorf("the reach is %d", d.anchoring.reach)
	}
}

// Its first yes may come of a field that is still falling.
func TestAnAnchorThatHasMovedFarOffSoonConfirmsAgain(t *testing.T) {
	const near = 10 * field.Neper
	for distance, soon := range map[field.Level]bool{near: false, 3 * near: true} {
		a := &newDesk().anchoring
		a.setReach(0, near+firstMargin)
		a.chosen = []anchor{{id: 7, confirmed: true}, {id: neighbourID, confirmed: true, confirmedAt: near}}
		a.candidates = []anchor{{id: 7}, {id: neighbourID, distance: distance}}
		a.adopt(0)
		a.hearAnswer(0, message{verb: verbHeard, subject: neighbourID, number: uint64(stampOf(a.record))})
		if at := a.confirm(0); !a.settled || at < time.Minute != soon {
			t.Errorf("at a distance of %d it is asked again at %s", distance, at)
		}
	}
}

func TestAnAnchorHearsHelloInTimeThoughAnotherNeverConfirms(t *testing.T) {
	a := &newDesk().anchoring
	a.chosen = []anchor{{id: 7}, {id: neighbourID}}
	a.hearAnswer(0, message{verb: verbHeard, subject: 7, number: uint64(stampOf(a.record))})
	var now time.Duration
	for a.chosen[0].confirmed && now < memberLife {
		now = a.confirm(now)
	}
	if now < reconfirmEvery || now > memberLife-time.Minute {
		t.Errorf("it was not asked again for %s", now)
	}
}

// On a long way an answer takes several rounds of hellos, and may then come in only some of them.
func TestAFieldThatFallsShortLeapsWhicheverRoundsAreAnswered(t *testing.T) {
	const distance, landmark = 40 * field.Neper, wire.ID(8)
	for every := 1; every <= 4; every++ {
		for first := range 8 {
			d := newDesk()
			a := &d.anchoring
			d.relay.Fields.Hold(0, landmark, field.Top-distance)
			a.chosen = []anchor{{id: landmark, distance: distance}}
			widest := a.widestReach()
			a.setReach(0, widest)
			a.slowest, a.hellos = 3, first+1
			for round, now := 0, time.Second; round < 24; round++ {
				a.chosen[0].short = round%every == 0
				now = a.confirm(now)
			}
			if a.reach == widest {
				t.Errorf("with an answer every %d rounds after %d hellos, the reach stays at %d", every, first+1, a.reach)
			}
		}
	}
}
