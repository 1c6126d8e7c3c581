package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestNewMailWaitsBehindAnOldLetterThatIsInHand(t *testing.T) {
	held := func(t *testing.T) *script {
		s := newScript(t)
		s.absent = true
		s.offerKeyed("a", 10*time.Minute)
		s.drown()
		s.absent = false
		s.offer(1, 1, time.Hour)
		s.Wait(time.Minute)
		s.sent("")
		s.waitsFor(mail.ForHistory)
		return s
	}
	t.Run("until the node is whole", func(t *testing.T) {
		s := held(t)
		s.becomeWhole()
		s.sent("1.0 after 0, 2.0 after 1")
	})
	t.Run("unless that has arrived", func(t *testing.T) {
		s := newScript(t)
		s.offerKeyed("a", 10*time.Minute)
		s.drown()
		s.head.Last = mark.Ticket{Mark: s.numbers[1]}
		s.offer(1, 1, time.Hour)
		s.sent("2.0 after 1")
	})
	t.Run("or that has run out", func(t *testing.T) {
		s := held(t)
		for waited := 0; len(s.items()) == 0; waited++ {
			if s.Wait(time.Second); waited > 600 {
				t.Fatal("it still waits")
			}
		}
		s.sent("2.0 after 0")
	})
}
