package alerts

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
)

// queried cancels an alert before far's turn, on a node that has once lost its disk. Number 1 is the query.
func queried(t *testing.T) *script {
	s, a := newScript(t), alertTo("storm", 1200)
	s.absent, s.Own.Size = true, 1<<20
	if err := s.send(&mail.Offer{To: "other", Deadline: time.Hour}); err != nil {
		t.Fatal(err)
	}
	s.Wait(time.Second)
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"})
	a.Urgent, a.Names[0], a.Names[1200] = true, a.Names[1200], a.Names[0]
	if err := s.startAlert(a); err != nil {
		t.Fatal(err)
	}
	s.cancelAlert(a.ID)
	s.present = "far"
	s.Wait(10 * time.Second)
	s.numbers = append(s.numbers, s.alerts.list[0].ended)
	s.sent("query 1 after 0")
	return s
}

func (s *script) farIs(reason mail.Reason, hasID bool) {
	s.Helper()
	a, err := s.alerts.Alert(s.Now, "storm")
	if err != nil || a.Recipients.All()[1200].Reason != reason || (a.Recipients.All()[1200].ID != "") != hasID {
		s.Fatalf("%+v, %v", a.Recipients.All()[1200:], err)
	}
}

func TestAQueriedNameStaysExpiredThroughRestartsAndTrims(t *testing.T) {
	s := queried(t)
	s.restart()
	s.Wait(10 * time.Second)
	s.sent("query 1 after 0")
	s.farIs(mail.Unconfirmed, false)
	s.say(letter.Refused, 1)
	s.farIs(mail.Expired, false)
	s.restart()
	s.Wait(time.Minute)
	s.sent("")
	s.farIs(mail.Expired, false)
	s.churn()
	s.restart()
	s.farIs(mail.Expired, false)
}

func TestAQueryIsRepeatedUntilItIsAnswered(t *testing.T) {
	s := queried(t)
	s.say(0)
	s.Wait(5 * time.Second)
	s.sent("query 1 after 0")
	s.head.Era = 7
	s.say(letter.OtherEra, 1)
	s.sent("query 1 after 0 in era 7")
	s.farIs(mail.Unconfirmed, false)
}

func TestANameThatHasALostLetterGetsACancel(t *testing.T) {
	s := queried(t)
	s.answer(letter.Report{Verdict: letter.Uncopied}, 1)
	s.numbers = append(s.numbers, s.alerts.lastLetter)
	s.sent("cancel 2")
	s.farIs(mail.Unconfirmed, true)
}

// The first two are what v0.4 says.
func TestOnlyABarThatEveryFriendHasExpiresAName(t *testing.T) {
	for _, verdict := range []letter.Verdict{letter.Missing, letter.Forgotten, letter.Stopped} {
		s := queried(t)
		s.say(verdict, 1)
		s.Wait(5 * time.Second)
		s.sent("query 1 after 0")
		s.farIs(mail.Unconfirmed, false)
	}
}

// v0.4 knows no bars, and would refuse only a letter.
func TestANameOnAnEarlierReleaseIsSettledAfterACatchUp(t *testing.T) {
	knownissue.Expect(t, "An alert's end waits for its sender's friends")
	s := queried(t)
	s.say(letter.Missing, 1)
	if s.Wait(30 * time.Second); s.letterToFar("storm") == nil {
		s.farIs(mail.Expired, false)
	}
}
