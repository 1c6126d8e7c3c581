package outbox

import (
	"testing"
	"time"
)

func TestTriesOfASilentNameGiveWayUnlessAClientHasWrittenToIt(t *testing.T) {
	s := newScript(t)
	s.deaf = true
	s.offer(1, 10, time.Hour)
	for _, prompt := range []bool{true, false} {
		s.o.queueOf("far").Prompt = prompt
		if s.Wait(20 * time.Second); !s.hints.Repeat || s.hints.Old == prompt {
			t.Errorf("prompt %t: the hints are %+v", prompt, s.hints)
		}
	}
}
