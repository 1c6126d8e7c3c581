package outbox

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestALetterLeavesTheListOnlyOnceItsOutcomeHasACopy(t *testing.T) {
	s := newScript(t)
	s.offer(1, 10, time.Hour)
	for _, f := range s.Friends {
		f.Dark = true
	}
	s.say(letter.Taken, 1)
	if list, _, err := s.o.Waiting(s.Now, mark.Mark{}, 10); len(list) != 1 {
		t.Fatalf("the list is %v, %v", list, err)
	}
	for _, f := range s.Friends { // they answer the next boot, and are slow to sync
		f.Dark, f.Stalled = false, true
	}
	s.Boot(s.Own.Memory, disk.Origin{})
	if list, _, err := s.o.Waiting(s.Now, mark.Mark{}, 10); !errors.Is(err, maillog.ErrUnsure) {
		t.Errorf("after a restart the list is %v, %v", list, err)
	}
	s.Wait(time.Minute)
	if list, _, err := s.o.Waiting(s.Now, mark.Mark{}, 10); !errors.Is(err, maillog.ErrUnsure) {
		t.Errorf("with no copy the list is %v, %v", list, err)
	}
	for _, f := range s.Friends {
		f.Stalled = false
		f.Wipe()
	}
	s.Wait(time.Minute)
	s.outcomes("1 delivered")
	if list, _, err := s.o.Waiting(s.Now, mark.Mark{}, 10); len(list) != 0 || err != nil {
		t.Errorf("in the end the list is %v, %v", list, err)
	}
}

func TestAnOutcomeThatACrashLeftInDoubtClosesOnlyItsAuthorsList(t *testing.T) {
	const ana, bob mail.Tray = 7, 8
	s := newScript(t)
	for _, author := range []mail.Tray{bob, ana} {
		m, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: "far", Author: author, IdempotencyKey: fmt.Sprint(author), Deadline: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		s.numbers = append(s.numbers, m.number)
	}
	s.Wait(time.Second)
	s.stall(true, 0, 1, 2)
	s.say(letter.Refused, 2)
	s.Boot(s.Own.Memory, disk.Origin{})
	if list, _, err := s.o.WaitingOf(s.Now, ana, mark.Mark{}, 10); !errors.Is(err, maillog.ErrUnsure) {
		t.Errorf("its author's list is %v, %v", list, err)
	}
	if list, _, err := s.o.WaitingOf(s.Now, bob, mark.Mark{}, 10); err != nil || len(list) != 1 || list[0].State != mail.Pending {
		t.Errorf("another's list is %v, %v", list, err)
	}
}
