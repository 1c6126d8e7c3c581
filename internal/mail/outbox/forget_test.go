package outbox

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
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

// ageKeys lets all keys so far be forgotten.
func (s *script) ageKeys() {
	s.deliverKeys(0, s.o.keysPerStamp())
	s.Wait(mail.KeyLife)
}

func TestAKeyIsKeptForItsLifeWhateverFollowsIt(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	room := s.Log.Memory()
	if got := s.deliverKeys(0, 2*room); got != room {
		t.Fatalf("%d keys were accepted, with room for %d", got, room)
	}
	s.churn()
	s.restart()
	if m, err := s.offerKey(0); err != nil || m.final == nil || s.o.ledger.finals.Len() > room+room/8 {
		t.Fatalf("the first key got %+v, %v, among %d outcomes", m, err, s.o.ledger.finals.Len())
	}
	s.Wait(mail.KeyLife)
	s.restart()
	if got := s.deliverKeys(room, 2*room); got < 2*room-room/16 {
		t.Errorf("only %d further keys were accepted", got-room)
	}
}

func TestACursorThatHasMissedOutcomesIsToldOnce(t *testing.T) {
	s := newScript(t)
	s.Own.Size = 1 << 20
	var c feed.Cursor
	told := func() bool {
		list, _ := s.o.Outcomes(&c, 10)
		return list[0] == mail.Gap
	}
	if s.deliverKeys(0, 1); told() {
		t.Error("it is told with nothing forgotten")
	}
	s.churn()
	s.Own.Size = 1 << 30 // so that the start forgets nothing
	if s.restart(); !told() {
		t.Error("it is not told")
	}
	s.o.Outcomes(&c, 1<<20)
	if s.deliverKeys(1, 2); told() {
		t.Error("it is told again")
	}
}
