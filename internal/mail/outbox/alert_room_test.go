package outbox

import (
	"fmt"
	"testing"
	"time"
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
	if s.o.alerts.find(large.ID) == nil {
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
