package relay

import "testing"

func TestAWarmLinkHeatsOnlyWhileItIsNearlyFull(t *testing.T) {
	var p Price
	hold := func(use float64) float64 {
		for range 120 {
			p.Step(use, 0, PriceStep)
		}
		return p.Nepers
	}
	if warm, hot := hold(0.72), hold(0.9); warm < 1 || warm > warmHeat || hot < 3*warmHeat {
		t.Errorf("after a minute, its price is %.1f nepers at a use of 0.72, and %.1f at 0.9", warm, hot)
	}
}

func TestALongQueueRaisesThePriceInOneStep(t *testing.T) {
	r, _ := testRelay()
	l := r.Links.At(0)
	for r.wait(0) < 3*chanceWait {
		r.queueBody(2, 0)
	}
	r.ports[0].toll.steppedAt = healingTime
	if r.reprice(healingTime + queuedStep); r.Cable(l).Price < 4 || r.priceAt != healingTime+2*queuedStep {
		t.Errorf("it is %.1f nepers, and the next step is at %s", r.Cable(l).Price, r.priceAt)
	}
}
