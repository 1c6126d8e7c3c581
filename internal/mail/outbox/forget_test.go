package outbox

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
)

func (s *script) offerKey(n int) (*message, error) {
	return s.o.accept(s.Now, s.Now, &mail.Offer{To: "far", Deadline: time.Hour, IdempotencyKey: fmt.Sprint(n)})
}

// deliverKeys returns the first that is refused.
func (s *script) deliverKeys(from, to int) int {
	for ; from < to; from++ {
		if _, err := s.offerKey(from); err != nil {
			break
		}
		s.Wait(time.Millisecond)
		s.takeAll()
	}
	return from
}

func TestAKeyIsKeptForItsLifeWhateverFollowsIt(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	room := s.Log.Memory() + s.o.limits.mostSpent()
	if got := s.deliverKeys(0, 2*room); got != room {
		t.Fatalf("%d keys were accepted, with room for %d", got, room)
	}
	s.churn()
	s.restart()
	for _, n := range []int{0, room / 2, room - 1} {
		if m, err := s.offerKey(n); err != nil || m.verdict != letter.Taken {
			t.Fatalf("key %d got %+v, %v", n, m, err)
		}
	}
	s.Wait(mail.KeyLife + cohortGap)
	if got := s.deliverKeys(room, 2*room); got < 2*room-3 {
		t.Errorf("only %d further keys were accepted", got-room)
	}
}

func TestACursorThatHasMissedOutcomesIsToldOnce(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	var c feed.Cursor
	s.deliverKeys(0, 1)
	if s.o.Outcomes(&c, &feed.Names{}, 1); s.o.Missed(&c) {
		t.Error("it is told with nothing forgotten")
	}
	s.churn()
	s.Own.Size = 1 << 30 // so that the start forgets nothing
	if s.restart(); !s.o.Missed(&c) {
		t.Error("it is not told")
	}
	if s.o.Outcomes(&c, &feed.Names{}, 1<<20); s.o.Missed(&c) {
		t.Error("it is told again")
	}
}
