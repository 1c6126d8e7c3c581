package alerts

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/logtest"
)

// stallFriends lets no further copy be made, like a link that is very thin.
func (s *script) stallFriends() {
	for _, friend := range s.Friends {
		friend.Stalled = true
	}
}

func (s *script) backlogIsShort() {
	s.Helper()
	if bytes, _ := s.Log.Copier.Backlog(s.Now); bytes > 3*alertStep {
		s.Errorf("other mail waits behind %d bytes", bytes)
	}
}

// drafting begins to start a long alert whose last name is far. The error is its answer.
func drafting(t *testing.T) (*script, *mail.Alert, *error) {
	s, a, answer := newScript(t), alertTo("long", 10_000), errors.New("no answer")
	s.absent, s.present = true, "far"
	slices.Reverse(a.Names)
	s.alerts.Start(s.Now, a, func(_ mail.AlertState, err error) { answer = err })
	s.Step()
	return s, a, &answer
}

func TestALongListIsWrittenAStepAtATime(t *testing.T) {
	s, a, answer := drafting(t)
	s.backlogIsShort()
	if _, err := s.alerts.Alert(s.Now, a.ID); err != errDrafting {
		t.Errorf("asking for it gives %v", err)
	}
	if err := errors.Join(s.startAlert(a), *answer); err != nil || len(s.alerts.list) != 1 {
		t.Fatal(len(s.alerts.list), err)
	}
	s.restart()
	s.Wait(time.Minute)
	s.alertIs("long", "9001 unsent, 1000 pending, 0 delivered, 0 failed")
}

func TestLaterMailComesAfterAListThatIsBeingWritten(t *testing.T) {
	for name, later := range map[string]func(*script){
		"letter": func(s *script) { s.offer(1, 1, time.Hour) },
		"alert":  func(s *script) { _ = s.startAlert(alertTo("short", 0)) },
	} {
		s, a, answer := drafting(t)
		later(s)
		if s.Wait(time.Second); *answer != nil {
			t.Fatal(*answer)
		}
		if items := s.items(); len(items) < 2 || items[0].Size-items[0].Trailer != len(a.Body) {
			t.Errorf("with a later %s, far is sent %+v", name, items)
		}
	}
}

func TestAListThatIsBeingWrittenCanBeCancelled(t *testing.T) {
	s, _, _ := drafting(t)
	s.cancelAlert("long")
	s.restart()
	s.alertIs("long", "0 unsent, 0 pending, 0 delivered, 10001 failed")
}

func TestACorrectedListThatIsBeingWrittenKeepsTheSharedLetters(t *testing.T) {
	for _, cancel := range []bool{false, true} {
		s, _ := corrected(t)
		right := alertTo("wrong", 5000)
		right.ID = "right"
		s.alerts.Start(s.Now, right, func(mail.AlertState, error) {})
		if cancel {
			s.cancelAlert("wrong")
		} else {
			s.Now += time.Minute
		}
		s.Wait(time.Minute)
		s.alertIs("right", "4001 unsent, 1000 pending, 0 delivered, 0 failed")
	}
}

// A cancel shows once stalled friends count as silent.
const untilAlone = 23 * time.Second

// ended ends a long alert whose first name is far.
func ended(t *testing.T, cancel bool) (*script, *mail.Alert) {
	s, a := newScript(t), alertTo("long", 10_000)
	s.absent, a.Deadline = true, time.Minute
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	if s.Wait(20 * time.Second); cancel {
		s.stallFriends()
		s.alerts.Cancel(s.Now, a.ID, func(mail.AlertState, error) {})
		s.Wait(time.Millisecond)
	} else {
		s.Wait(39 * time.Second)
		s.stallFriends()
		s.Wait(time.Second)
	}
	return s, a
}

func (s *script) farIsUnconfirmed(a *mail.Alert) {
	s.Helper()
	if far, err := s.outbox.Sent(s.Now, s.outbox.IDOf((&alert{Alert: *a}).offer("far"))); err != nil || far.Reason != mail.Unconfirmed {
		s.Errorf("the last letter is %+v, %v", far, err)
	}
}

func TestTheEndOfALongAlertHoldsForAllAndWritesLittle(t *testing.T) {
	long.Test(t)
	for _, cancel := range []bool{false, true} {
		s, a := ended(t, cancel)
		if s.backlogIsShort(); cancel {
			s.Wait(untilAlone)
		}
		s.alertIs("long", "0 unsent, 0 pending, 0 delivered, 10001 failed")
		s.farIsUnconfirmed(a)
		var status mail.Status
		if s.outbox.Describe(s.Now, &status); status.Pending != 0 || status.Unconfirmed != fewLetters {
			t.Errorf("%d are pending, and %d unconfirmed", status.Pending, status.Unconfirmed)
		}
		s.present = "far"
		s.outbox.Reachable(s.Now, "far", true)
		s.Wait(time.Second)
		if items := s.items(); len(items) == 0 || slices.ContainsFunc(items, func(item letter.Item) bool { return item.Ask != letter.Cancel }) {
			t.Errorf("far is sent %+v", items)
		}
		s.restart()
		s.Wait(10 * time.Minute)
		if list, err := s.outbox.Outcomes(&feed.Cursor{}, &feed.Names{}, 2*len(a.Names)); len(list) != fewLetters {
			t.Errorf("%d outcomes, %v", len(list), err)
		}
	}
}

func TestNoLaterRecordRevivesTheLetterOfAnEndedAlert(t *testing.T) {
	for _, forget := range []bool{false, true} {
		s, a := ended(t, true)
		if again := alertTo("long", 0); forget {
			s.alerts.forgetAlert(s.Now, s.alerts.list[0])
		} else {
			again.ID = "again"
			s.alerts.Start(s.Now, again, func(mail.AlertState, error) {})
		}
		s.Wait(time.Millisecond)
		s.restart()
		s.Wait(untilAlone)
		s.farIsUnconfirmed(a)
	}
}

// v0.4 let an alert's end stand for the lapses that it had yet to write.
func TestAnEndThatWasWrittenAloneStopsItsLetters(t *testing.T) {
	s, a := newScript(t), alertTo("long", 100)
	s.absent = true
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.alerts.noteAlert(s.Now, s.alerts.list[0], kindAlertCancelled, nil)
	s.Wait(time.Second)
	s.present = "far"
	s.restart()
	s.farIsUnconfirmed(a)
	s.sent("cancel -1")
}

func TestAnAlertToTheNodeItselfIsNotPendingPastItsDeadline(t *testing.T) {
	s, a := newScript(t), alertTo("own", 0)
	a.Names, a.Deadline = []identity.Name{logtest.Owner}, time.Second
	s.stallFriends()
	s.alerts.Start(s.Now, a, func(mail.AlertState, error) {})
	s.Wait(2 * time.Second)
	s.alertIs("own", "0 unsent, 0 pending, 0 delivered, 1 failed")
}

func TestWhatFollowsALongListHoldsUpNoOtherMail(t *testing.T) {
	s, _, _ := drafting(t)
	s.stallFriends()
	s.alerts.Start(s.Now, alertTo("short", 0), func(mail.AlertState, error) {})
	s.alerts.Cancel(s.Now, "long", func(mail.AlertState, error) {})
	_ = s.send(&mail.Offer{To: "far", Urgent: true, Deadline: time.Hour})
	s.Wait(3 * time.Second)
	s.backlogIsShort()
}

func TestALetterThatWaitsForALongListHasItsStateAndItsPlace(t *testing.T) {
	offer := mail.Offer{To: "far", IdempotencyKey: "k", Body: []byte("1"), Deadline: time.Hour}
	s, _, _ := drafting(t)
	_ = s.send(&offer)
	if _, err := s.outbox.Sent(s.Now, s.outbox.IDOf(&offer)); !errors.Is(err, mail.ErrCatchingUp) {
		t.Error(err)
	}
	s.backlogIsShort()
	s.Wait(time.Minute)
	if state, err := s.outbox.Sent(s.Now, s.outbox.IDOf(&offer)); err != nil || state.State != mail.Pending {
		t.Error(state, err)
	}
	s, _, _ = drafting(t)
	_ = s.send(&offer)
	s.starts(alertTo("short", 0))
	s.Wait(time.Second)
	if items := s.items(); len(items) < 3 || items[1].Piece[0] != offer.Body[0] {
		t.Errorf("far is sent %+v", items)
	}
}

func TestTheCancelOfAListThatIsBeingCorrectedHoldsUpNoOtherMail(t *testing.T) {
	knownissue.Expect(t, "A long list that is still being stored can hold up other mail")
	s, _ := corrected(t)
	right := alertTo("wrong", 10_000)
	right.ID = "right"
	s.alerts.Start(s.Now, right, func(mail.AlertState, error) {})
	s.alerts.Cancel(s.Now, "wrong", func(mail.AlertState, error) {})
	s.backlogIsShort()
}

func TestALetterToANameOnALongListHoldsUpNoOtherMail(t *testing.T) {
	s, _, _ := drafting(t)
	if err := s.send(&mail.Offer{To: "far", Deadline: time.Hour}); err != nil {
		t.Fatal(err)
	}
	s.backlogIsShort()
}

func TestTheFeedHasALongAlertsFailuresAtItsDeadline(t *testing.T) {
	s, a := ended(t, false)
	if list, err := s.outbox.Outcomes(&feed.Cursor{}, &feed.Names{}, 2*len(a.Names)); len(list) != fewLetters {
		t.Errorf("%d outcomes, %v", len(list), err)
	}
}

func TestARefusalLeavesNothingOfAListThatWasBeingWritten(t *testing.T) {
	s, _, answer := drafting(t)
	s.Own.SetFree(0)
	if s.Wait(time.Second); *answer != mail.ErrDiskFull || s.alerts.Live() != 0 {
		t.Errorf("%v, and %d bytes are kept", *answer, s.alerts.Live())
	}
}
