package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// crowd is enough names that are off for the next to get no letter unless it is up.
const crowd = 1100

// urgentAlert goes to so many names that are off, and then to the clinic.
func urgentAlert(text string, off int) mail.Alert {
	a := mail.Alert{ID: text, Key: text, Body: []byte(text), Urgent: true, Deadline: time.Hour}
	for _, name := range append(labels("off-", 1, off), "clinic") {
		a.Names = append(a.Names, identity.Name(name))
	}
	return a
}

func (w *towns) callAlert(call func(*node.Node, time.Duration, func(mail.AlertState, error))) (err error) {
	w.t.Helper()
	answered := false
	w.Do("home", func(n *node.Node, now time.Duration) {
		call(n, now, func(_ mail.AlertState, answer error) { answered, err = true, answer })
	})
	w.within(resumption, "an answer about an alert", func() bool { return answered })
	return err
}

func (w *towns) startAlert(a mail.Alert) {
	w.t.Helper()
	if err := w.callAlert(func(n *node.Node, now time.Duration, done func(mail.AlertState, error)) { n.StartAlert(now, a, done) }); err != nil {
		w.t.Fatal(err)
	}
}

// startUnsent switches the clinic off, and starts an alert that has no letter for it until it is back.
func (w *towns) startUnsent(a mail.Alert) {
	w.t.Helper()
	if w.Node("clinic") != nil {
		w.clinicGoesOff()
	}
	a.Urgent = false // or a landmark that restarts with an old book would get it one
	w.startAlert(a)
	w.within(resumption, "the first letters", func() bool {
		status := w.Node("home").Status().Mail
		return status.Pending+status.Unconfirmed >= 1000
	})
	w.Run(time.Second)
	w.clinicBecomes(0, a.ID, "unsent")
}

func (w *towns) clinicHasNoLetterIn(id string) {
	w.t.Helper()
	if a, _ := w.alert(id); a.Recipients.All()[crowd].ID != "" {
		w.t.Fatal("the clinic's turn came too soon")
	}
}

func (w *towns) clinicGoesOff() {
	w.Kill("clinic")
	w.Run(2 * resumption)
}

func (w *towns) tryCancelAlert(id string) error {
	w.t.Helper()
	return w.callAlert(func(n *node.Node, now time.Duration, done func(mail.AlertState, error)) { n.CancelAlert(now, id, done) })
}

func (w *towns) cancelAlert(id string) {
	w.t.Helper()
	if err := w.tryCancelAlert(id); err != nil {
		w.t.Fatal(err)
	}
}

func (w *towns) alert(id string) (a mail.AlertState, err error) {
	w.Do("home", func(n *node.Node, now time.Duration) { a, err = n.Alert(now, id) })
	return a, err
}

// clinicIn is like state, for the clinic in an alert.
func (w *towns) clinicIn(id string) string {
	a, err := w.alert(id)
	all := a.Recipients.All()
	switch i := slices.IndexFunc(all, func(r mail.Recipient) bool { return r.To == "clinic" }); {
	case errors.Is(err, mail.ErrCatchingUp):
		return "closed"
	case i < 0:
		return fmt.Sprint(err)
	case all[i].Reason != "":
		return string(all[i].Reason)
	default:
		return string(all[i].State)
	}
}

// clinicBecomes allows only the given states on the way to the last.
func (w *towns) clinicBecomes(limit time.Duration, id string, states ...string) {
	w.t.Helper()
	for end := w.Now() + limit; w.clinicIn(id) != states[len(states)-1]; w.Run(100 * ms) {
		if state := w.clinicIn(id); !slices.Contains(states, state) || w.Now() > end {
			w.t.Fatalf("the clinic is %s in the alert %q, and not one of %q in time", state, id, states)
		}
	}
}

func (w *towns) lossesOfHome() map[string]func(identity.Name) {
	return map[string]func(identity.Name){"a restart": func(identity.Name) {}, "a lost disk": w.Wipe, "an old disk": w.Rollback, "an image": w.RollbackImage}
}

func onLosses(t *testing.T, test func(w *towns, loss func(identity.Name))) {
	t.Parallel()
	for name := range new(towns).lossesOfHome() {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, uint64(len(name)), 3, 10_000)
			test(w, w.lossesOfHome()[name])
		})
	}
}

func TestAnAlertHasItsPlaceInTheOrderAndItsAge(t *testing.T) {
	onLosses(t, func(w *towns, loss func(identity.Name)) {
		w.startUnsent(urgentAlert("first", crowd))
		w.Snapshot("home")
		w.write(0, "second")
		w.startUnsent(urgentAlert("third", crowd))
		w.Run(5 * time.Second)
		w.restart("home", loss)
		w.clinicBecomes(resumption, "third", "closed", "unsent")
		w.startAlert(urgentAlert("fourth", 0))
		w.Start("clinic")
		w.clinicBecomes(resumption, "fourth", "unsent", "pending", "delivered")
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if messages, _, err := n.Inbox(now, "", 3); len(messages) < 3 || messages[2].Age < 4*time.Second {
				w.t.Errorf("the clinic has %+v, %v", messages, err)
			}
		})
		w.reads(resumption, "first", "second", "third", "fourth")
	})
}

func TestAnAlertGoesOnAndItsStatesNeverGoBack(t *testing.T) {
	onLosses(t, func(w *towns, loss func(identity.Name)) {
		w.Snapshot("home")
		w.startUnsent(urgentAlert("evacuate", crowd))
		w.StepClock("home", 2*time.Hour)
		w.Run(3 * time.Second)
		w.restart("home", loss)
		w.Start("clinic")
		w.clinicBecomes(2*time.Minute, "evacuate", "closed", "unsent", "pending", "delivered")
		w.restart("home", loss)
		w.clinicBecomes(resumption, "evacuate", "closed", "delivered")
		w.reads(resumption, "evacuate")
	})
}

func TestACancelledAlertStaysCancelled(t *testing.T) {
	onLosses(t, func(w *towns, loss func(identity.Name)) {
		w.clinicGoesOff()
		w.startAlert(urgentAlert("pending", 100))
		w.startUnsent(urgentAlert("unsent", crowd))
		w.Snapshot("home")
		w.SetDiskFull("home", true)
		w.cancelAlert("pending")
		w.cancelAlert("unsent")
		if pending := w.Node("home").Status().Mail.Pending; pending > 0 {
			w.t.Errorf("%d are pending once the cancels are answered", pending)
		}
		w.clinicBecomes(resumption, "unsent", "unconfirmed", "expired")
		w.SetDiskFull("home", false)
		w.restart("home", loss)
		w.Start("clinic")
		w.clinicBecomes(resumption, "unsent", "closed", "expired")
		w.clinicBecomes(2*resumption, "pending", "closed", "unconfirmed", "expired")
		w.write(0, "after")
		w.reads(resumption, "after")
	})
}

func TestARefusedCancelOfAnAlertChangesNothing(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.startUnsent(urgentAlert("evacuate", crowd))
	w.SetDiskFailing("home", true)
	w.StepClock("home", time.Hour) // which it tries to write
	w.Run(2 * time.Second)
	if err := w.tryCancelAlert("evacuate"); !errors.Is(err, mail.ErrDiskFull) {
		t.Fatal(err)
	}
	w.SetDiskFailing("home", false)
	w.Start("clinic")
	w.clinicBecomes(resumption, "evacuate", "unsent", "pending", "delivered")
}

// The friends that are on know nothing of what the image lacks, so only those that are off can say that it was sent.
func TestAnImageDoesNotCallAnAlertExpiredThatArrived(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.startUnsent(urgentAlert("evacuate", crowd))
	w.Snapshot("home")
	w.CutPower("h3")
	w.Start("clinic")
	w.within(2*time.Minute, "the alert", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.each(w.CutPower, "home", "h1", "h2")
	w.reads(time.Second, "evacuate")
	w.CutPower("clinic")
	w.RollbackImage("home")
	w.Run(resumption) // for the clinic's answer to be given up
	w.Start("home")
	w.Start("h3")
	w.opens("home")
	w.cancelAlert("evacuate")
	w.Run(resumption)
	w.clinicBecomes(0, "evacuate", "unconfirmed")
	w.each(w.Start, "h1", "h2", "clinic")
	w.clinicBecomes(2*resumption, "evacuate", "closed", "unconfirmed", "delivered")
}

func TestALostAlertDoesNotFollowWhatAnImageHasSentSince(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.Snapshot("home")
	w.CutPower("h3")
	w.startUnsent(urgentAlert("older", crowd))
	w.each(w.CutPower, "h1", "h2")
	w.restart("home", w.RollbackImage)
	w.Start("h3")
	w.Start("clinic")
	w.become(resumption, "delivered", w.write(0, "newer")...)
	w.each(w.Start, "h1", "h2")
	w.within(resumption, "the lost alert", func() bool { return slices.Contains([]string{"unsent", "pending"}, w.clinicIn("older")) })
	w.clinicBecomes(3*time.Minute, "older", "unsent", "pending")
	w.Run(resumption)
	w.clinicBecomes(0, "older", "pending")
	w.cancelAlert("older")
	w.clinicBecomes(resumption, "older", "pending", "unconfirmed", "expired")
	w.reads(resumption, "newer")
}

func TestAnAlertThatBothBranchesAcceptedIsOneAndKeepsItsCancel(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	other := urgentAlert("other", crowd) // takes the window, so that the cancel has no outcome for a cursor to know of
	other.Names = other.Names[:crowd]
	w.startAlert(other)
	w.clinicGoesOff()
	w.Snapshot("home")
	w.CutPower("h3")
	w.startUnsent(urgentAlert("wrong", crowd))
	w.cancelAlert("wrong")
	w.each(w.CutPower, "h1", "h2")
	w.restart("home", w.RollbackImage)
	w.Start("h3")
	w.opens("home")
	w.startUnsent(urgentAlert("wrong", crowd))
	w.each(w.Start, "h1", "h2")
	w.clinicBecomes(resumption, "wrong", "unsent", "closed", "unconfirmed")
	w.Start("clinic")
	w.clinicBecomes(resumption, "wrong", "unconfirmed", "expired")
	w.Run(5 * time.Minute)
	w.reads(0)
}

func TestACancelSparesAnotherAlertWithTheSameKey(t *testing.T) {
	t.Parallel()
	for _, off := range []int{1, crowd} { // the clinic is pending, or unsent
		w := twoTowns(t, 1, 3, 10_000)
		w.clinicGoesOff()
		wrong, right := urgentAlert("boil water", off), urgentAlert("boil water", off+1)
		right.ID = "corrected"
		w.startAlert(wrong)
		w.startAlert(right)
		w.cancelAlert(wrong.ID)
		w.restart("home")
		w.Start("clinic")
		w.reads(2*time.Minute, "boil water")
		w.clinicBecomes(0, right.ID, "delivered")
	}
}

func TestALongAlertHoldsUpNoOtherUrgentMail(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	long := urgentAlert("long", 2000)
	long.Names = long.Names[:2000]
	w.startAlert(long)
	if answer := w.try("home", mail.Offer{To: "clinic", Body: []byte("alone"), Urgent: true}); answer.Err != nil {
		t.Error(answer.Err)
	}
	w.startAlert(urgentAlert("short", 10))
	w.reads(resumption, "alone", "short")
}

// The first alert's letter to the clinic is written after the second alert was accepted, and is no later letter for that.
func TestAForgottenAlertCancelsNoLaterOne(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.Kill("c3")
	w.clinicGoesOff()
	for range crowd {
		w.accept(labelled("c3", "", 0))
	}
	w.startUnsent(urgentAlert("first", 20))
	w.startUnsent(urgentAlert("second", crowd))
	w.Start("c3")
	w.clinicBecomes(resumption, "first", "unsent", "pending")
	w.cancelAlert("first")
	w.Run(time.Minute)
	for _, id := range labels("small-", 1, 17) {
		w.startAlert(mail.Alert{ID: id, Key: id, Deadline: time.Hour, Names: []identity.Name{"h1"}})
	}
	w.restart("home", w.Wipe)
	w.clinicBecomes(resumption, "second", "closed", "unsent")
	w.Start("clinic")
	w.clinicBecomes(10*time.Minute, "second", "closed", "unsent", "pending", "delivered")
}

func TestACancelAfterALostDiskCopiesNoBodies(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 256)
	a := urgentAlert("large", crowd)
	a.Body = make([]byte, 8<<10)
	w.startUnsent(a)
	w.Run(resumption)
	w.restart("home", w.Wipe)
	w.opens("home")
	w.cancelAlert("large")
	w.Start("clinic")
	w.clinicBecomes(resumption, "large", "unconfirmed", "expired")
}

func TestARepeatOfAForgottenAlertCancelsNoOther(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.startAlert(urgentAlert("bulletin", 0))
	w.clinicBecomes(resumption, "bulletin", "unsent", "pending", "delivered")
	w.Run(time.Minute)
	for _, id := range labels("small-", 1, 17) {
		w.startAlert(mail.Alert{ID: id, Key: id, Deadline: time.Hour, Names: []identity.Name{"h1"}})
	}
	w.startUnsent(urgentAlert("evacuate", crowd))
	w.startAlert(urgentAlert("bulletin", 0))
	w.restart("home", w.Wipe)
	w.Start("clinic")
	w.clinicBecomes(2*time.Minute, "evacuate", "closed", "unsent", "pending", "delivered")
}

func TestACancelledAlertSettlesWhenAFriendReturnsOverAnotherWay(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 10_000)
	w.Cut("home", "h3")
	w.CutPower("h3")
	w.startUnsent(urgentAlert("boil water", crowd))
	w.cancelAlert("boil water")
	w.Start("clinic")
	w.Run(2 * time.Minute)
	lastThatIsOff := func() mail.Reason {
		a, _ := w.alert("boil water")
		return a.Recipients.All()[crowd-1].Reason
	}
	if got := lastThatIsOff(); got != mail.Unconfirmed {
		t.Fatalf("a name that cannot answer is %s", got)
	}
	w.clinicBecomes(0, "boil water", "unconfirmed")
	w.Start("h3")
	w.within(2*resumption, "it to expire", func() bool { return lastThatIsOff() != mail.Unconfirmed })
	if got := lastThatIsOff(); got != mail.Expired {
		t.Errorf("with the friend back that name is %q", got)
	}
	w.clinicBecomes(0, "boil water", "expired")
}

func TestAnAlertThatWasCancelledWhileItWasLostStaysCancelled(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	for _, text := range []string{"cancelled", "started again", "left alone"} {
		w.startAlert(urgentAlert(text, 0))
	}
	w.Start("h1")
	w.lose("home", w.Unmount)
	for _, id := range []string{"cancelled", "started again"} {
		if err := w.tryCancelAlert(id); err != mail.ErrAlertMayBeLost {
			t.Fatalf("without the disk the answer was %v", err)
		}
	}
	w.startAlert(urgentAlert("started again", 0))
	w.lose("home", w.Rollback)
	w.lose("home")
	w.Start("clinic")
	w.clinicBecomes(resumption, "cancelled", "unconfirmed", "expired")
	w.clinicBecomes(resumption, "started again", "pending", "delivered")
	w.clinicBecomes(resumption, "left alone", "pending", "delivered")
}

func TestAnAlertThatTurnsUpAfterTheClockWasLostKeepsItsDeadline(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	w.Run(time.Hour)
	a := urgentAlert("evacuate", 0)
	a.Deadline = 5 * time.Minute
	w.startAlert(a)
	w.Run(time.Second)
	w.Kill("h1")
	w.lose("home", w.Wipe, func(identity.Name) { w.Snapshot("h1"); w.Wipe("h1"); w.Start("h1") })
	w.accept(labelled("nobody", "we are back", 0))
	w.restart("h1", w.Rollback)
	w.Run(resumption)
	for range 10 { // so that the log is trimmed
		w.try("home", labelled("h1", "churn", mail.MaxBody))
		w.Run(time.Second)
	}
	w.lose("home")
	w.clinicBecomes(0, "evacuate", "pending")
	w.clinicBecomes(5*time.Minute, "evacuate", "pending", "unconfirmed")
}

func TestAnAlertThatWasLostWithoutItsLettersCanBeStartedAgain(t *testing.T) {
	t.Parallel()
	w, a := alertLostWithoutItsLetters(t)
	w.startAlert(a)
	w.Start("clinic")
	w.clinicBecomes(2*resumption, a.ID, "unsent", "pending", "delivered")
}

func TestALostLetterThatItsAlertStillOwesIsNotUnknown(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, cancel := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 10_000)
		w.startUnsent(urgentAlert("evacuate", crowd))
		w.Kill("h1")
		w.write(0, "later")
		w.clinicBecomes(3*time.Minute, "evacuate", "unsent", "pending")
		state, _ := w.alert("evacuate")
		id := state.Recipients.All()[crowd].ID
		w.lose("home", w.Wipe, func(identity.Name) { w.Start("h1") })
		w.Run(time.Second)
		if cancel {
			w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
			w.Run(time.Second)
		} else {
			w.become(0, "pending", id)
		}
		w.Start("clinic")
		w.become(2*resumption, map[bool]string{false: "delivered", true: "expired"}[cancel], id)
	}
}

func TestACancelledAlertExpiresOnlyOnceAFriendHasTheCancel(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.startUnsent(urgentAlert("evacuate", crowd))
	w.restart("h1", func(name identity.Name) { w.SetDiskFailing(name, true) })
	w.Run(resumption)
	w.cancelAlert("evacuate")
	w.Run(2 * resumption)
	w.clinicBecomes(0, "evacuate", "unconfirmed")
	w.SetDiskFailing("h1", false)
	w.clinicBecomes(resumption, "evacuate", "unconfirmed", "expired")
}

// withAFullFriend has the clinic off, and room at the home's friend only for small batches.
func withAFullFriend(t *testing.T) *towns {
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	w.shrink(350<<10, "h1")
	for len(w.Node("home").Status().Mail.FullFriends) == 0 {
		w.accept(labelled("nobody", "filler", 6000))
		w.Run(time.Second)
	}
	return w
}

func alertLostWithoutItsLetters(t *testing.T) (*towns, mail.Alert) {
	w, a := withAFullFriend(t), urgentAlert("evacuate", 0)
	a.Body = make([]byte, 30_000)
	w.startAlert(a)
	w.Run(resumption)
	w.lose("home", w.Wipe)
	if _, err := w.alert(a.ID); err != mail.ErrAlertMayBeLost {
		t.Fatalf("the alert is not lost: %v", err)
	}
	return w, a
}

func TestANewListRevivesNoLetterOfALostAlert(t *testing.T) {
	t.Parallel()
	w, a := alertLostWithoutItsLetters(t)
	a.ID, a.Names = "corrected", []identity.Name{"shelter"}
	w.startAlert(a)
	w.lose("home")
	w.Start("clinic")
	if w.Run(2 * resumption); w.Node("clinic").Status().Mail.Unread > 0 {
		t.Error("the clinic got it")
	}
}

func TestAnAlertThatNoFriendHasExpiresAtItsCancel(t *testing.T) {
	t.Parallel()
	w, a := withAFullFriend(t), urgentAlert("evacuate", crowd)
	for w.accept(labelled("nobody", "", 0)).Copies > 1 {
	}
	w.clinicGoesOff()
	w.startUnsent(a)
	w.cancelAlert(a.ID)
	w.clinicBecomes(resumption, a.ID, "unconfirmed", "expired")
}

func TestAnOverdueAlertExpiresOnlyOnceAFriendHasItsEnd(t *testing.T) {
	t.Parallel()
	w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("evacuate", crowd)
	a.Deadline = resumption
	w.startUnsent(a)
	w.restart("h1", func(name identity.Name) { w.SetDiskFailing(name, true) })
	w.Run(3 * resumption)
	w.clinicBecomes(0, a.ID, "unconfirmed")
	w.SetDiskFailing("h1", false)
	w.clinicBecomes(resumption, a.ID, "unconfirmed", "expired")
}

// startLostAlertAgain cancels it before the clinic's turn. The clinic has had it.
func startLostAlertAgain(t *testing.T, ask bool) {
	w, a := twoTowns(t, 1, 1, 10_000), urgentAlert("evacuate", crowd)
	w.restart("h1", func(name identity.Name) { w.SetDiskFailing(name, true) })
	w.Run(resumption)
	w.startAlert(a)
	w.within(4*resumption, "the alert", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.lose("home", w.Wipe, func(identity.Name) { w.SetDiskFailing("h1", false) })
	if ask {
		w.alert(a.ID)
	}
	w.startUnsent(a)
	w.cancelAlert(a.ID)
	w.Start("clinic")
	if w.Run(2 * resumption); w.clinicIn(a.ID) == "expired" {
		t.Error("the clinic has it, and is called expired")
	}
}

func TestALostAlertThatIsStartedAgainAsksWhoHasIt(t *testing.T) {
	t.Parallel()
	startLostAlertAgain(t, true)
}

func TestAnAlertThatIsRepeatedBeforeItIsMissedAsksWhoHasIt(t *testing.T) {
	t.Parallel()
	startLostAlertAgain(t, false)
}

func TestACancelledAlertAgreesWithItsLetters(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.startAlert(urgentAlert("evacuate", 0))
	w.within(resumption, "the alert", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.SetDiskHung("h1", true)
	w.Run(500 * ms)
	w.Do("home", func(n *node.Node, now time.Duration) { n.CancelAlert(now, "evacuate", func(mail.AlertState, error) {}) })
	w.Run(200 * ms)
	a, _ := w.alert("evacuate")
	w.become(0, w.clinicIn("evacuate"), a.Recipients.All()[0].ID)
}
