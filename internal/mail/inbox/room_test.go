package inbox

import (
	"testing"
	"time"
)

func TestADiskFullOfVerdictsSaysSoAndTakesALetterThatSettlesThem(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken, 2 taken, 3 taken, 4 taken", take(1, 0), take(2, 1), take(3, 2), take(4, 3))
	if s.answers[0].Crowded {
		t.Error("an empty disk is crowded")
	}
	s.Own.SetFree(0)
	if s.hears("", take(5, 4)); !s.answers[0].Crowded {
		t.Error("a full disk is not crowded")
	}
	s.head.Oldest = nth(5)
	s.hears("5 taken", take(5, 4))
}

func TestLinkedFriendsThatAnswerNothingAreNamed(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	s.restart()
	if s.Wait(30 * time.Second); len(s.Log.Copier.FullFriends()) != 3 {
		t.Errorf("the status names %v", s.Log.Copier.FullFriends())
	}
}
