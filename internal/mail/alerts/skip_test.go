package alerts

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
)

func (s *script) letterToFar(id string) *outbox.Letter {
	r, _ := s.alerts.find(id).find("far")
	return s.alerts.letterOf(r)
}

func TestAnAlertsLetterKeepsItsPlaceIfDamageSparesALaterOne(t *testing.T) {
	for _, between := range []int{0, 100} {
		keepsItsPlace(t, between)
	}
}

// keepsItsPlace has so many other alerts' letters to that name follow it, and be lost with it.
func keepsItsPlace(t *testing.T, between int) {
	s := newScript(t)
	s.absent = true
	for _, friend := range s.Friends {
		friend.Dark = true
	}
	s.Wait(time.Minute)
	a := alertTo("warning", 100)
	a.Names, a.Body = append(a.Names[1:], "far"), make([]byte, 200)
	s.startAlert(a)
	s.Wait(time.Minute)
	_, from := s.Own.Span(disk.Own)
	for i := range between {
		s.starts(alertTo(fmt.Sprint(i), 0))
	}
	s.Wait(time.Second)
	_, to := s.Own.Span(disk.Own)
	number := s.letterToFar("warning").Number()
	s.offer(1, 1, time.Hour)
	s.Own.Damage(func(_ string, i uint64) bool { return from-1 <= i && i < to })
	for _, friend := range s.Friends {
		friend.Dark = false
	}
	for range 2 {
		s.restart()
		if s.Wait(time.Minute); s.letterToFar("warning").Number() != number {
			t.Fatal("it has a new place")
		}
		for range 200 { // so that all is carried forward
			s.Log.Append(s.Now, append([]byte{maillog.BriefKind - 1}, make([]byte, 30_000)...))
			s.Wait(time.Second)
		}
	}
}

func TestShortAlertsToAbsentNamesLeaveRoom(t *testing.T) {
	s := newScript(t)
	s.absent, s.outbox.Memory = true, 1<<20
	for street := range 20 {
		a := alertTo(fmt.Sprint(street), 15)
		for i := range a.Names {
			a.Names[i] = identity.Name(fmt.Sprint("home-", street, "-", i))
		}
		s.starts(a)
		s.Wait(time.Second)
	}
	s.offer(1, 1, time.Hour)
}

func TestAnAcceptedAlertReachesANameThatReturnsToAFullOutbox(t *testing.T) {
	s := newScript(t)
	s.absent, s.outbox.Memory = true, 1<<20
	a := alertTo("warning", 500)
	a.Names = append(a.Names[1:], "far")
	s.starts(a)
	s.Wait(time.Second)
	for i := 0; s.send(&mail.Offer{To: identity.Name(fmt.Sprint("off-", i)), Deadline: time.Hour}) == nil; i++ {
		s.Wait(time.Millisecond)
	}
	s.present = "far"
	s.Wait(5 * time.Second)
	if s.sayItIsUp(); !s.letterToFar("warning").Pending() {
		t.Error("far has no letter")
	}
}

func TestLettersOfAnEarlierBootsAlertKeepOutNoMail(t *testing.T) {
	s := newScript(t)
	s.absent = true
	s.starts(alertTo("old", 900))
	s.Wait(time.Minute)
	s.restart()
	s.outbox.Memory = 1 << 20
	s.offer(3, 1, time.Hour)
	s.starts(alertTo("new", 0))
	if s.Wait(time.Second); !s.letterToFar("new").Pending() {
		t.Error("far has no letter")
	}
}

func TestAnAlertToItsOwnSenderHasTheAlertsAge(t *testing.T) {
	s, a := newScript(t), alertTo("warning", 0)
	s.inboxFull, a.Names = true, append(a.Names, s.alerts.name)
	s.starts(a)
	s.Wait(time.Minute)
	s.inboxFull = false
	if s.Wait(5 * time.Second); s.ownAge < time.Minute {
		t.Error(s.ownAge)
	}
}
