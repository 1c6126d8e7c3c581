package alerts

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/outbox"
)

func TestASmallDiskForgetsNoAlertThatIsFollowed(t *testing.T) {
	s := newScript(t)
	s.absent, s.Own.Size = true, 4<<20
	large := alertTo("large", 30_000)
	large.Deadline = 5 * time.Second
	if err := s.startAlert(large); err != nil {
		t.Fatal(err)
	}
	s.Wait(large.Deadline + time.Second)
	if err := s.startAlert(alertTo("next", 0)); err != nil {
		t.Fatal(err)
	}
	if s.alerts.find(large.ID) == nil {
		t.Error("it is forgotten a second after its deadline")
	}
}

func TestARestartForgetsNoAlertBeforeItsFollowerIsBack(t *testing.T) {
	s := newScript(t)
	for i := range newestAlerts + 4 {
		if err := s.startAlert(alertTo(fmt.Sprint(i), 0)); err != nil {
			t.Fatal(err)
		}
		s.takeAll()
	}
	s.restart()
	if err := s.startAlert(alertTo("next", 0)); err != nil {
		t.Fatal(err)
	}
	s.alertIs("0", "0 unsent, 0 pending, 1 delivered, 0 failed")
}

// leaveForOrdinaryMail fills the disk up to that much, and the room of urgent mail.
func (s *script) leaveForOrdinaryMail(bytes int64) { s.Own.SetFree(disk.FullReserve/4 + bytes) }

// takes offers the largest letter. If that is urgent, it offers as many as the room of urgent mail should hold.
func (s *script) takes(urgent bool) {
	s.Helper()
	letters := 1
	if urgent {
		letters = disk.FullReserve/4/mail.MaxBody - 1
	}
	for i := range letters {
		s.Now += outbox.UrgentBurst * outbox.UrgentGap // its allowance is whole again
		if err := s.send(&mail.Offer{To: "shelter", Body: make([]byte, mail.MaxBody), Urgent: urgent, Deadline: time.Hour}); err != nil {
			s.Fatalf("after %d letters, with %d bytes free: %v", i, s.Own.Room().Free, err)
		}
	}
}

func TestOrdinaryAlertsLeaveTheRoomOfUrgentMail(t *testing.T) {
	s := newScript(t)
	s.absent = true
	s.leaveForOrdinaryMail(900 << 10)
	for i := range 30 { // before any has written its letters
		s.alerts.Start(s.Now, alertTo(fmt.Sprint(i), 900), func(mail.AlertState, error) {})
	}
	s.Wait(time.Second)
	s.takes(true)
}

// cancelOnASmallDisk has the node lose its disk before or after it starts a long urgent alert.
func cancelOnASmallDisk(t *testing.T, lossFirst bool) *script {
	s, a := newScript(t), alertTo("storm", 15_000)
	s.absent, a.Urgent = true, true
	s.offer(1, 1, time.Hour)
	steps := []func(){
		func() { s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"}) },
		func() {
			if err := s.startAlert(a); err != nil {
				t.Fatal(err)
			}
		},
	}
	if !lossFirst {
		steps[0], steps[1] = steps[1], steps[0]
	}
	steps[0]()
	steps[1]()
	s.leaveForOrdinaryMail(200 << 10)
	s.cancelAlert(a.ID)
	s.Wait(5 * time.Second)
	return s
}

func TestACancelAfterAnOldLossTakesNoRoom(t *testing.T) { cancelOnASmallDisk(t, true).takes(false) }

func TestTheCancelOfAnAlertThatOutlivedADiskLeavesTheRoomOfUrgentMail(t *testing.T) {
	cancelOnASmallDisk(t, false).takes(true)
}

func TestTheCancelOfAnAlertThatOutlivedADiskTakesNoRoom(t *testing.T) {
	cancelOnASmallDisk(t, false).takes(false)
}

func TestListsTakeOnlyTheirShareOfTheMemory(t *testing.T) {
	s := newScript(t)
	s.absent, s.alerts.memory = true, 500<<10
	if err := errors.Join(s.startAlert(alertTo("first", 5000)), s.startAlert(alertTo("second", 5000))); err != nil {
		t.Fatal(err)
	}
	if _, busy := errors.AsType[*mail.Busy](s.startAlert(alertTo("third", 5000))); !busy {
		t.Fatal("a third is not refused")
	}
	s.cancelAlert("second")
	s.Wait(followedFor)
	if err := s.startAlert(alertTo("third", 5000)); err != nil || s.alerts.find("first") == nil || s.alerts.find("second") != nil {
		t.Errorf("%d alerts, %v", len(s.alerts.list), err)
	}
}
