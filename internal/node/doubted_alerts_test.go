package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// alertOutlivesItsLetter has h2 hold an alert, and only h1 its letter to the clinic. Home then loses its disk with h1's.
func (w *towns) alertOutlivesItsLetter(deadline time.Duration, meanwhile func()) {
	a := urgentAlert("flood", crowd)
	a.Deadline = deadline
	w.startUnsent(a)
	w.Kill("h2")
	w.Start("clinic")
	w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	w.reads(resumption, "flood")
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	meanwhile()
	w.each(w.Start, "home", "h1", "h2")
	w.opens("home")
}

func (w *towns) loseClinicAndItsFriends() {
	w.each(w.Kill, "clinic", "c1", "c2")
	w.each(w.Wipe, "clinic", "c1", "c2")
	w.each(w.Start, "clinic", "c1", "c2")
}

func TestAnAlertIsNeitherRepeatedNorExpiredWhereBothEndsHaveLostItsLetter(t *testing.T) {
	t.Parallel()
	for _, deadline := range []time.Duration{time.Hour, 20 * time.Second} {
		w := twoTowns(t, 1, 2, 10_000)
		w.alertOutlivesItsLetter(deadline, w.loseClinicAndItsFriends)
		w.clinicBecomes(2*resumption, "flood", "closed", "unsent", "pending", "unconfirmed", "unknown")
		w.reads(resumption, "flood")
	}
}

// Only the friend that is given up has the letter, and the deadline passes while home is off.
func TestAnOverdueAlertThatArrivedIsNotExpiredAfterAGiveUp(t *testing.T) {
	t.Parallel()
	w, a := twoTowns(t, 1, 2, 10_000), urgentAlert("flood", crowd)
	a.Deadline = 20 * time.Second
	w.startUnsent(a)
	w.Kill("h2")
	w.Start("clinic")
	w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	w.each(w.Kill, "home", "h1")
	w.Wipe("home")
	w.Run(a.Deadline)
	w.each(w.Start, "home", "h2")
	w.Run(5 * time.Second)
	if err := w.GiveUp("home", "h1"); err != nil {
		t.Fatal(err)
	}
	w.opens("home")
	w.clinicBecomes(resumption, a.ID, "closed", "unconfirmed", "delivered")
}

func TestAnAlertInDoubtGoesOnToANameWhoseEraItKnew(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.loseClinicAndItsFriends()
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.startUnsent(urgentAlert("flood", crowd))
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.Start("clinic")
	w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "delivered")
}

func TestALargeAlertToOneselfIsLostOrKeptWithItsLetter(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 100*ms; after += 4 * ms {
		w := twoTowns(t, 1, 1, 10_000)
		a := mail.Alert{ID: "flood", Key: "flood", Body: make([]byte, 30_000), Deadline: time.Second, Names: []identity.Name{"home"}}
		w.Do("home", func(n *node.Node, now time.Duration) { n.StartAlert(now, a, func(mail.AlertState, error) {}) })
		w.Run(after)
		w.Kill("home")
		w.Run(2 * time.Second)
		w.Wipe("home")
		w.Start("home")
		w.opens("home")
		w.Run(time.Second)
		if got, err := w.alert(a.ID); err == nil && got.Counts[mail.Delivered] != 1 {
			t.Errorf("a disk that is lost after %s leaves %+v", after, got.Recipients.All())
		}
	}
}

func TestAnAlertGoesOutThoughItsSendersDiskFills(t *testing.T) {
	w := twoTowns(t, 1, 1, 10_000)
	w.startUnsent(urgentAlert("flood", crowd))
	w.SetDiskFull("home", true)
	w.Start("clinic")
	w.clinicBecomes(resumption, "flood", "unsent", "pending", "delivered")
}

func TestAnAlertsUnsentNameExpiresThoughAFriendOfItsSenderIsOff(t *testing.T) {
	knownissue.Expect(t, "An alert's end waits for its sender's friends")
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("h2")
	w.startUnsent(urgentAlert("flood", crowd))
	w.cancelAlert("flood")
	w.Start("clinic")
	w.clinicBecomes(resumption, "flood", "unconfirmed", "expired")
	w.Start("h2")
	w.within(resumption, "the names that are not found to expire too", func() bool {
		a, _ := w.alert("flood")
		return a.Recipients.All()[crowd-1].Reason == mail.Expired
	})
}

func TestALongAlertWaitsForNoDiskOrFriendOfItsSender(t *testing.T) {
	t.Run("disk", func(t *testing.T) {
		w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("flood", 2000)
		w.startUnsent(a)
		w.SetDiskFull("home", true)
		w.Start("clinic")
		w.clinicBecomes(resumption, a.ID, "unsent", "pending", "delivered")
	})
	t.Run("friend", func(t *testing.T) {
		knownissue.Expect(t, "An alert's end waits for its sender's friends")
		w := twoTowns(t, 1, 2, 10_000)
		w.Kill("h2")
		w.startUnsent(urgentAlert("flood", 2000))
		w.cancelAlert("flood")
		w.Start("clinic")
		w.clinicBecomes(resumption, "flood", "unconfirmed", "expired")
	})
}

func TestAnAlertInDoubtGoesOnToANameThatOnceGotNewKeys(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	notice := w.Replace("clinic")
	w.Start("clinic")
	announce(t, w.Network, "home", notice)
	w.Run(resumption)
	w.startUnsent(urgentAlert("flood", crowd))
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.Start("clinic")
	w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "delivered")
}

// correctsACancelledAlert cancels it before the clinic's turn.
func (w *towns) correctsACancelledAlert() {
	w.startUnsent(urgentAlert("flood", crowd))
	w.cancelAlert("flood")
	w.Start("clinic")
	w.Run(resumption)
	right := urgentAlert("flood", 0)
	right.ID = "right"
	w.startAlert(right)
	w.clinicBecomes(resumption, right.ID, "unsent", "pending", "delivered")
}

func TestACancelSpoilsNoLaterListWhileAFriendIsOff(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("h2")
	w.correctsACancelledAlert()
}

func TestACancelSpoilsNoLaterListAfterAnOldLoss(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.lose("home", w.Wipe)
	w.correctsACancelledAlert()
}

func TestAnAlertInDoubtGoesOnToANameThatOnceLostItsHistory(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.loseClinicAndItsFriends()
	w.Run(resumption)
	w.startUnsent(urgentAlert("flood", crowd))
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.Start("clinic")
	w.clinicBecomes(5*time.Minute, "flood", "closed", "unsent", "pending", "delivered")
}

func TestACancelSpoilsNoLaterListAfterAnOldDoubt(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.Run(15 * time.Minute)
	w.lose("home")
	w.correctsACancelledAlert()
}

func TestTheCancelOfAnAlertThatOutlivedADiskSpoilsNoLaterList(t *testing.T) {
	w := twoTowns(t, 1, 2, 10_000)
	w.startUnsent(urgentAlert("flood", crowd))
	w.lose("home", w.Wipe)
	w.correctsACancelledAlert()
}

// cancelBeforeALostLetterArrives has the letter take so long. No friend can write, so the catch-up has no sign of its alert.
func cancelBeforeALostLetterArrives(t *testing.T, delay time.Duration) {
	w, a := twoTowns(t, 1, 2, 10_000), urgentAlert("evacuate", crowd)
	a.Deadline = 24 * time.Hour
	w.Cut("h2", "c2")
	for d := time.Second; d <= delay; d += time.Second {
		w.ChangeOneWay("c1", "clinic", func(c *radio.Conditions) { c.Delay = d })
		w.Run(resumption)
	}
	for _, friend := range []identity.Name{"h1", "h2"} {
		w.restart(friend, func(name identity.Name) { w.SetDiskFailing(name, true) })
	}
	w.Run(resumption)
	w.startAlert(a)
	w.within(20*time.Minute, "the letter to leave", func() bool { return w.Node("home").Status().Mail.Pieces > 0 })
	w.Run(100 * ms)
	w.lose("home", w.Wipe, func(identity.Name) {
		w.SetDiskFailing("h1", false)
		w.SetDiskFailing("h2", false)
	})
	w.Restore("h2", "c2")
	w.Cut("h1", "c1")
	w.startAlert(a)
	w.cancelAlert(a.ID)
	w.clinicHasNoLetterIn(a.ID)
	w.Run(2 * time.Minute)
	if state, has := w.clinicIn(a.ID), w.Node("clinic").Status().Mail.Unread; state != []string{"expired", "delivered"}[has] {
		t.Errorf("the clinic has %d, and is called %s", has, state)
	}
}

func TestALostAlertsLetterThatIsOnItsWayIsNotCalledExpired(t *testing.T) {
	t.Parallel()
	cancelBeforeALostLetterArrives(t, 12*time.Second)
}

func TestALostAlertsLetterThatIsLongOnItsWayIsNotCalledExpired(t *testing.T) {
	cancelBeforeALostLetterArrives(t, 28*time.Second)
}

func TestALetterInDoubtGoesToANameThatOnceLostItsHistory(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.loseClinicAndItsFriends()
	w.Run(5 * time.Minute)
	w.Cut("clinic", "c1")
	w.Cut("clinic", "c2")
	id := w.write(0, "m1")[0]
	w.each(w.Kill, "home", "h1")
	w.each(w.Wipe, "home", "h1")
	w.each(w.Start, "home", "h1")
	w.opens("home")
	w.Restore("clinic", "c1")
	w.become(2*resumption, "delivered", id)
	w.reads(resumption, "m1")
}

func TestAnAlertThatOldKeysHaveHadDoesNotGoToNewOnes(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.alertOutlivesItsLetter(time.Hour, func() {
		w.Kill("clinic")
		notice := w.Replace("clinic")
		w.each(w.Start, "clinic", "h2")
		announce(t, w.Network, "h2", notice)
		w.Run(resumption)
		w.Kill("h2")
	})
	w.clinicBecomes(2*resumption, "flood", "closed", "unsent", "pending", "unknown")
	if w.Run(resumption); w.Node("clinic").Status().Mail.Unread > 0 {
		t.Error("the new keys got it too")
	}
}

func TestANameThatIsOnExpiresInTimeThoughItsLongAlertOutlivedADisk(t *testing.T) {
	w := twoTowns(t, 1, 2, 64)
	w.startUnsent(urgentAlert("flood", 6000))
	w.lose("home", w.Wipe)
	w.cancelAlert("flood")
	w.Start("clinic")
	w.clinicBecomes(resumption, "flood", "unconfirmed", "expired")
}
