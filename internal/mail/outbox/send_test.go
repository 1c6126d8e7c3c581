package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
)

func TestTriesOfASilentNameGiveWayUnlessAClientHasWrittenToIt(t *testing.T) {
	s := newScript(t)
	s.deaf = true
	s.offer(1, 10, time.Hour)
	for _, prompt := range []bool{true, false} {
		s.o.queueOf("far").prompt = prompt
		if s.Wait(20 * time.Second); !s.hints.Repeat || s.hints.Old == prompt {
			t.Errorf("prompt %t: the hints are %+v", prompt, s.hints)
		}
	}
}

// A relay drops a repeat while it holds any body of its flow, which may be only the question.
func TestAPieceThatLeavesForTheFirstTimeIsNoRepeat(t *testing.T) {
	s := newScript(t)
	s.deaf = true
	s.offer(1, 10, time.Hour)
	s.Wait(30 * time.Second)
	s.o.Receive(s.Now, "far", &letter.Answer{Acks: s.questions[:1]})
	s.Wait(100 * time.Millisecond)
	if s.sent("1.0 after 0"); s.hints.Repeat {
		t.Errorf("the hints are %+v", s.hints)
	}
}
