package alerts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// alertTo goes to far, and to so many more names.
func alertTo(id string, more int) *mail.Alert {
	a := &mail.Alert{ID: id, Key: id, Body: []byte(id), Deadline: time.Hour, Names: []identity.Name{"far"}}
	for i := range more {
		a.Names = append(a.Names, identity.Name(fmt.Sprint("home-", i)))
	}
	return a
}

func (s *script) startAlert(a *mail.Alert) error {
	err := errors.New("no answer")
	s.alerts.Start(s.Now, a, func(_ mail.AlertState, answer error) { err = answer })
	s.Wait(time.Millisecond)
	return err
}

func (s *script) cancelAlert(id string) {
	s.Helper()
	err := errors.New("no answer")
	s.alerts.Cancel(s.Now, id, func(_ mail.AlertState, answer error) { err = answer })
	if s.Wait(time.Millisecond); err != nil {
		s.Fatal(err)
	}
}

func (s *script) alertIs(id, want string) mail.AlertState {
	s.Helper()
	a, err := s.alerts.Alert(s.Now, id)
	got := fmt.Sprintf("%d unsent, %d pending, %d delivered, %d failed", a.Counts[mail.Unsent], a.Counts[mail.Pending], a.Counts[mail.Delivered], a.Counts[mail.Failed])
	if err != nil || got != want {
		s.Fatalf("%s has %s, %v; want %s", id, got, err, want)
	}
	return a
}

// churn has more letters settle than the node remembers, so that its log is trimmed round and round.
func (s *script) churn() {
	for range 3 * s.Log.Memory() / 100 {
		s.offer(100, 100, time.Hour)
		s.takeAll()
	}
}

func TestAnAlertOutlivesTheMemoryOfItsLetters(t *testing.T) {
	s := newScript(t)
	s.Own.Size, s.absent, s.present = 1<<20, true, "far"
	running, cancelled := alertTo("running", 2), alertTo("cancelled", 1100)
	cancelled.Urgent = true
	if err := errors.Join(s.startAlert(running), s.startAlert(cancelled)); err != nil {
		t.Fatal(err)
	}
	s.takeAll()
	s.cancelAlert("cancelled")
	s.churn()
	s.restart()
	id := s.alertIs("running", "0 unsent, 2 pending, 1 delivered, 0 failed").Recipients.All()[0].ID
	if _, err := s.outbox.Sent(s.Now, id); !errors.Is(err, mail.ErrNoSuchID) || id != s.outbox.IDOf(s.alerts.list[0].offer("far")) {
		t.Errorf("the letter %q is not forgotten, or has another id: %v", id, err)
	}
	a := s.alertIs("cancelled", "0 unsent, 0 pending, 1 delivered, 1100 failed")
	if sent, unsent := a.Recipients.All()[1], a.Recipients.All()[1100]; !a.Cancelled || sent.Reason != mail.Unconfirmed || unsent.Reason != mail.Expired || unsent.ID != "" {
		t.Errorf("cancelled is %t, with %+v and %+v", a.Cancelled, sent, unsent)
	}
	longer := alertTo("running", 3)
	longer.ID = "longer"
	if err := s.startAlert(longer); err != nil {
		t.Fatal(err)
	}
	s.alertIs("longer", "0 unsent, 3 pending, 1 delivered, 0 failed")
}

func TestOnlyAnAlertThatIsThroughIsForgotten(t *testing.T) {
	s := newScript(t)
	s.absent = true
	var err error
	for i := 0; err == nil && i <= maxAlerts; i++ {
		err = s.startAlert(alertTo(fmt.Sprint(i), 0))
	}
	if _, busy := errors.AsType[*mail.Busy](err); !busy || len(s.alerts.list) != maxAlerts {
		t.Fatalf("%d alerts, and %v", len(s.alerts.list), err)
	}
	for i := 1; i < maxAlerts; i++ {
		s.cancelAlert(fmt.Sprint(i))
	}
	s.Wait(time.Minute)
	err = s.startAlert(alertTo("last", 0))
	s.restart()
	if list, _ := s.alerts.Alerts(s.Now); err != nil || len(list) != 1+newestAlerts {
		t.Errorf("%d alerts, and %v", len(list), err)
	}
	s.alertIs("0", "0 unsent, 1 pending, 0 delivered, 0 failed")
}

func TestAnAlertEndsAtItsDeadlineAndOnlyEveryFriendMakesThatFinal(t *testing.T) {
	s := newScript(t)
	a := alertTo("late", 1300)
	s.absent, a.Urgent, a.Deadline = true, true, 10*time.Second
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.Friends[2].Dark = true
	s.Wait(10 * time.Second)
	for _, want := range []mail.Reason{mail.Unconfirmed, mail.Expired} {
		if last := s.alertIs("late", "0 unsent, 0 pending, 0 delivered, 1301 failed").Recipients.All()[1300]; last.Reason != want {
			t.Errorf("the last name is %+v, and not %s", last, want)
		}
		s.Friends[2].Dark = false
		s.restart()
	}
}

func TestTheLongestAlertLeavesRoomForOtherMail(t *testing.T) {
	long.Test(t)
	s := newScript(t)
	a := alertTo("long", mail.MaxAlertNames-1)
	s.absent, a.Body = true, make([]byte, mail.MaxBody)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.Wait(time.Second)
	s.offer(1, mail.MaxBody, time.Hour)
	s.restart()
	s.cancelAlert("long")
	s.restart()
	s.alertIs("long", "0 unsent, 0 pending, 0 delivered, 50000 failed")
}

func TestLargeBodiesForNamesThatAreOffHoldUpNoOtherName(t *testing.T) {
	s := newScript(t)
	a := alertTo("large", 1000)
	s.absent, a.Body = true, make([]byte, mail.MaxBody)
	slices.Reverse(a.Names)
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.present = "far"
	if s.Wait(time.Minute); len(s.items()) == 0 {
		t.Error("the last name has not even been asked")
	}
}

func TestAfterARestartAnAlertWaitsForAFriend(t *testing.T) { restartDuringAnAlert(t, true) }

func TestAnAlertGoesOnBehindFriendsThatOnlyRelay(t *testing.T) { restartDuringAnAlert(t, false) }

func restartDuringAnAlert(t *testing.T, answers bool) {
	s := newScript(t)
	a := alertTo("long", 1300)
	slices.Reverse(a.Names)
	s.absent, a.Urgent = true, true
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	for _, friend := range s.Friends {
		friend.Dark = true
	}
	s.restart()
	s.present = "far"
	links := func(up bool) {
		for _, name := range []identity.Name{"a", "b", "c"} {
			s.Log.Friends.LinkChanged(s.Now, name, up, time.Millisecond, 1000, true)
		}
	}
	links(false)
	s.Wait(time.Minute)
	links(true)
	s.Wait(15 * time.Second)
	s.alertIs("long", "301 unsent, 1000 pending, 0 delivered, 0 failed")
	s.Friends[0].Dark = !answers
	s.Wait(2 * time.Minute)
	s.alertIs("long", "300 unsent, 1001 pending, 0 delivered, 0 failed")
}

func TestAnOldAlertKeepsItsStatesAndIsCheckedByItsLetters(t *testing.T) {
	s := newScript(t)
	s.absent = true
	old := &mail.OldAlert{Alert: *alertTo("old", 3), Age: time.Minute}
	offerTo := func(i int) *mail.Offer { return (&alert{Alert: old.Alert}).offer(old.Names[i]) }
	old.Saved = []mail.Outcome{{ID: s.outbox.IDOf(offerTo(0)), State: mail.Delivered}, {State: mail.Unsent}, {State: mail.Unsent}, {State: mail.Unsent}}
	unsaved := offerTo(1)
	unsaved.Deadline = time.Second
	if err := s.send(unsaved); err != nil {
		t.Fatal(err)
	}
	s.Wait(2 * time.Second)
	altered := *old
	altered.Body = []byte("odd")
	var answers []error
	for _, old := range []*mail.OldAlert{&altered, old, old} {
		s.alerts.Import(s.Now, s.Now, old, func(err error) { answers = append(answers, err) })
		s.Wait(time.Millisecond)
	}
	if s.restart(); !slices.Equal(answers, []error{ErrAltered, nil, nil}) {
		t.Errorf("the answers are %v", answers)
	}
	s.alertIs("old", "0 unsent, 2 pending, 1 delivered, 1 failed")
	s.Wait(time.Hour - time.Minute)
	s.alertIs("old", "0 unsent, 0 pending, 1 delivered, 3 failed")
}

// Whatever the records of an alert have, it can be opened, shown and carried forward.
func FuzzAlertRecords(f *testing.F) {
	names, number := mark.Mark{Place: 1, Boot: 3}, mark.Mark{Place: 2, Boot: 3}
	a := &alert{Alert: *alertTo("a", 1), size: 2, records: []mark.Mark{names}, due: time.Hour}
	part := newPart([]identity.Name{"far", "near"})
	part.entries[1].verdict = letter.Taken
	part.setTag(1, letter.Tag{1})
	for kind := byte(kindAlertEnded); kind <= kindAlertExpired; kind++ {
		f.Add(new(Sender).encodePart(part)[1:], a.encode()[1:], kind, append(number.Append(nil, none), 1))
	}
	f.Fuzz(func(t *testing.T, part, terms []byte, kind byte, note []byte) {
		records := []maillog.Record{
			{Mark: names, Data: append([]byte{kindAlertNames}, part...)},
			{Mark: number, Data: append([]byte{kindAlert}, terms...)},
			{Mark: number.Next(), Data: append([]byte{kind}, note...)},
		}
		w := newScript(t)
		o := w.load(w.Log).alerts
		for _, record := range records {
			o.Replay(record)
		}
		o.Open(w.Now)
		for _, a := range o.list {
			if state, err := o.Alert(w.Now, a.ID); err == nil && len(state.Recipients.All()) > a.size {
				t.Errorf("%d of %d names", len(state.Recipients.All()), a.size)
			}
		}
		for _, record := range records {
			o.Carry(record)
		}
	})
}

func TestAnAlertIsNotForgottenWhileItIsFollowed(t *testing.T) {
	s := newScript(t)
	for i := range 2 * newestAlerts {
		if err := s.startAlert(alertTo(fmt.Sprint(i), 0)); err != nil {
			t.Fatal(err)
		}
		s.takeAll()
	}
	s.alertIs("0", "0 unsent, 0 pending, 1 delivered, 0 failed")
}

func TestAQuestionIsKeptForItsAnswersUntilItsDeadline(t *testing.T) {
	s := newScript(t)
	ask := func(town int) {
		a := alertTo(fmt.Sprint(town), 0)
		a.Ask, a.Deadline = []string{"Safe", "Help"}, time.Hour
		if err := s.startAlert(a); err != nil {
			t.Fatal(err)
		}
		s.takeAll()
	}
	for town := range 2 * newestAlerts {
		ask(town)
		s.Wait(time.Minute)
	}
	s.alertIs("0", "0 unsent, 0 pending, 1 delivered, 0 failed")
	for town := range maxAlerts - 2*newestAlerts {
		ask(2*newestAlerts + town)
	}
	s.Wait(time.Hour)
	if ask(-1); len(s.alerts.Questions()) != newestAlerts {
		t.Errorf("%d are kept past their deadline", len(s.alerts.Questions()))
	}
}

func TestFinishedAlertsGiveASmallDiskBack(t *testing.T) {
	s := newScript(t)
	s.absent, s.Own.Size = true, 4<<20
	for i := range newestAlerts {
		a := alertTo(fmt.Sprint(i), 5000)
		a.Urgent = true
		if err := s.startAlert(a); err != nil {
			t.Fatal(err)
		}
		s.cancelAlert(a.ID)
		s.Wait(time.Second)
	}
	if live := s.alerts.Live(); live > 1<<20 {
		t.Errorf("finished alerts take %d bytes", live)
	}
}

func TestThousandsGetOneLetterEachThroughRestarts(t *testing.T) {
	long.Test(t)
	s := newScript(t)
	a := alertTo("long", 1999)
	s.absent, a.Urgent = true, true
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.absent = false // they are listed and silent, so only the allowance of urgent mail gives them letters
	for range 10 {
		s.Wait(50 * time.Second)
		s.restart()
	}
	s.Wait(5 * time.Minute)
	if s.alertIs("long", "0 unsent, 2000 pending, 0 delivered, 0 failed"); s.status().Pending != 2000 {
		t.Errorf("there are %d letters", s.status().Pending)
	}
}

func TestANameThatIsRefusedHoldsUpNoOther(t *testing.T) {
	s := newScript(t)
	s.offer(64, 1, time.Hour)
	s.head.Full, s.absent, s.present = true, true, "far"
	s.say(0)
	if err := s.startAlert(alertTo("long", 100)); err != nil {
		t.Fatal(err)
	}
	s.Wait(10 * time.Second)
	if far := s.alertIs("long", "1 unsent, 100 pending, 0 delivered, 0 failed").Recipients.All()[0]; far.Refusal == nil {
		t.Errorf("the full name is %+v", far)
	}
}

func TestTheLettersOfAnAlertShareItsBodyAcrossTrimsAndRestarts(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 19
	first := alertTo("first", 100)
	s.absent, first.Body = true, bytes.Repeat([]byte("boil the water "), 4000)
	second := *first
	second.ID, second.Names, second.Deadline = "second", first.Names[:1], mail.MaxDeadline
	if err := errors.Join(s.startAlert(first), s.startAlert(&second)); err != nil {
		t.Fatal(err)
	}
	s.Wait(time.Second)
	s.alertIs("first", "0 unsent, 101 pending, 0 delivered, 0 failed")
	s.cancelAlert("first")
	for i := range 200 { // so that the first is forgotten, and the log is trimmed
		filler := alertTo(fmt.Sprint(i), 0)
		filler.Names, filler.Body = []identity.Name{"other"}, make([]byte, 4000)
		if err := s.startAlert(filler); err != nil {
			t.Fatal(i, err)
		}
		s.cancelAlert(filler.ID)
		s.Wait(followedFor)
	}
	s.absent = false
	s.restart()
	if _, err := s.alerts.Alert(s.Now, "first"); !errors.Is(err, mail.ErrNoSuchAlert) {
		t.Fatal("the first alert is not forgotten:", err)
	}
	items := slices.DeleteFunc(s.items(), func(item letter.Item) bool { return item.Ask != letter.Take })
	if len(items) == 0 || items[0].Size-items[0].Trailer != len(first.Body) || !bytes.Equal(items[0].Piece, first.Body[:letter.PieceSize]) {
		t.Errorf("sent %+v", items)
	}
}
