package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
)

func (w *towns) clinicsFriendsFail(failing bool) {
	w.SetDiskFailing("c1", failing)
	w.SetDiskFailing("c2", failing)
}

// Both letters are read on blank receipts, which only their sender has once the disk is lost.
func TestAPouchFromBeforeABlindCatchUpBringsNothingTwice(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		w.entrusts(byCourier("m1", 0))
		w.CutPower("h2")
		w.clinicsFriendsFail(true)
		w.Start("clinic")
		w.write(0, "plain")
		r := &reader{towns: w}
		w.Run(resumption)
		r.has("m1", "plain")
		w.each(w.CutPower, "home", "clinic", "c1", "c2")
		w.clinicsFriendsFail(false)
		w.Wipe("clinic")
		w.each(w.Start, "c1", "c2", "h2", "clinic")
		w.Run(2 * time.Minute)
		r.has("m1", "plain")
	})
}

// To the clinic this is the same as the test above.
func TestLimitLostHistoryAPouchOfUnknownAgeTakesTwoTrips(t *testing.T) {
	clinicIsOff(t, func(w *towns) {
		id := w.entrusts(byCourier("m1", 0))[0]
		w.each(w.CutPower, "home", "c1", "c2")
		w.Wipe("clinic")
		w.each(w.Start, "c1", "c2", "clinic")
		w.Run(2 * resumption)
		w.reads(0)
		w.turnOf("home", time.Minute)
		w.opens("home")
		w.handsOver(id) // so nobody is told that it is safe to switch off
		w.handsOver(id, "h1", "h2")
		w.restart("home")
		w.Run(handOver)
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1")
		w.turnOf("home", time.Minute)
		w.become(resumption, "delivered", id)
		w.restart("home")
		w.opens("home")
		w.entrusts(byCourier("m2", 0))
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1", "m2")
	})
}

// afterAStep has a brief letter and a lasting one wait at h1 through a blackout, in which clocks are set.
// No friend runs on, so nothing tells that from time spent switched off.
func afterAStep(t *testing.T, off time.Duration, steps map[identity.Name]time.Duration) *towns {
	w, brief := twoTowns(t, 1, 2, 10_000), byCourier("m1", 0)
	w.CutPower("clinic")
	brief.Deadline = 10 * time.Minute
	w.entrusts(brief, byCourier("m2", 0))
	w.each(w.CutPower, "home", "h1", "h2", "c1", "c2")
	w.Run(off)
	for name, step := range steps {
		w.StepClock(name, step)
	}
	w.each(w.Start, "h1", "c1", "clinic")
	w.Run(resumption)
	return w
}

func TestACouriersClockThatIsAheadCostsNoLetter(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, -5 * time.Minute} {
		w := afterAStep(t, time.Minute, map[identity.Name]time.Duration{"h1": 30 * time.Minute, "clinic": skew})
		w.reads(resumption, "m1", "m2")
		w.turnOf("home", time.Minute)
		w.Run(handOver)
		w.turnOf("clinic", time.Minute)
		w.reads(resumption, "m1", "m2")
	}
}

func TestLimitUnmeasuredTimeAtACourier(t *testing.T) {
	t.Parallel()
	const unset = -40 * 365 * 24 * time.Hour
	type steps = map[identity.Name]time.Duration
	afterAStep(t, time.Minute, steps{"h1": time.Hour, "clinic": time.Hour}).reads(resumption, "m2")
	afterAStep(t, time.Minute, steps{"h1": time.Hour, "clinic": unset}).reads(resumption, "m2")
	afterAStep(t, time.Hour, steps{"clinic": unset}).reads(resumption, "m2")
	afterAStep(t, 20*time.Minute, steps{"h1": -time.Hour}).reads(resumption, "m1", "m2")
	afterAStep(t, 0, steps{"clinic": 20 * time.Minute}).reads(resumption, "m1", "m2")
}

func TestACarriedLetterHoldsUpNoOtherMailIfTheFriendsFailAsItIsTaken(t *testing.T) {
	knownissue.Expect(t, "Mail waits if all of a node's friends stop writing just as it takes a letter")
	(&reader{towns: friendsFailAsAPouchIsOpened(t)}).has("m1", "other")
}

func friendsFailAsAPouchIsOpened(t *testing.T) *towns {
	w := twoTowns(t, 1, 2, 10_000)
	w.CutPower("clinic")
	w.entrusts(byCourier("m1", 0))
	w.turnOf("clinic", time.Minute)
	for end := w.Now() + resumption; w.Now() < end && w.Node("clinic").Status().Mail.Received == 0; {
		w.Run(ms)
	}
	w.clinicsFriendsFail(true)
	w.Run(resumption)
	w.try("h1", labelled("clinic", "other", 0))
	return w
}

func TestACarriedLetterExpiresOnlyOnceItsCouriersHaveHadTheirSay(t *testing.T) {
	for name, deadline := range map[string]time.Duration{"cancelled": time.Hour, "run out": time.Minute} {
		t.Run(name, func(t *testing.T) {
			clinicIsOff(t, func(w *towns) {
				offer := byCourier("m1", 0)
				offer.Deadline = deadline
				id := w.entrusts(offer)[0]
				w.CutPower("h1")
				w.Run(2 * time.Minute)
				w.cancels(id)
				w.Start("clinic")
				w.become(resumption, "delivered", w.write(0, "m2")...)
				w.Run(time.Minute)
				w.become(0, "unconfirmed", id)
				w.Start("h1")
				w.become(resumption, "expired", id)
				w.reads(resumption, "m2")
			})
		})
	}
}

// The ends are connected for minutes between the catch-up and the offer.
func TestAPouchFromAfterABlindCatchUpTakesOneTrip(t *testing.T) {
	knownissue.Expect(t, "A first message by courier takes two trips long after its destination's lost disk")
	w := twoTowns(t, 1, 2, 10_000)
	w.each(w.CutPower, "clinic", "c1", "c2")
	w.Wipe("clinic")
	w.each(w.Start, "c1", "c2", "clinic")
	w.Run(10 * time.Minute)
	w.CutPower("clinic")
	w.entrusts(byCourier("m1", 0))
	w.each(w.CutPower, "home", "h1", "h2", "c1", "c2")
	w.each(w.Start, "h1", "h2", "c1", "c2", "clinic")
	w.reads(4*resumption, "m1")
}

func TestAFriendThatIsHeardLateTimesACouriersPouches(t *testing.T) {
	t.Parallel()
	w, brief := twoTowns(t, 1, 2, 10_000), byCourier("m1", 0)
	w.CutPower("clinic")
	brief.Deadline = 10 * time.Minute
	w.entrusts(brief, byCourier("m2", 0))
	w.Run(time.Minute)
	w.each(w.CutPower, "home", "h1", "h2")
	w.Run(20 * time.Minute)
	w.StepClock("h1", -time.Hour)
	w.each(w.Pause, "c1", "c2")
	w.Start("h1")
	w.Run(15 * time.Second)
	w.each(w.Resume, "c1", "c2")
	w.Run(resumption)
	w.Start("clinic")
	w.Run(resumption)
	w.reads(resumption, "m2")
}
