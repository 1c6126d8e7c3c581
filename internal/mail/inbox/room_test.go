package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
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

func TestOneSenderLeavesRoomForOthers(t *testing.T) {
	s := newScript(t)
	flood := func(from identity.Name) int {
		s.in.Memory = 256 * verdictMemory
		for n := range uint64(300) {
			s.in.Receive(s.Now, &post.Datagram{From: from}, &letter.Request{Items: []letter.Item{piece(n+1, n, 0, 0)}})
			s.Wait(10 * time.Millisecond)
		}
		return s.in.source(from).unread
	}
	gauge := flood("gauge")
	s.restart()
	if clinic, school := flood("clinic"), flood("school"); gauge != 256 || clinic != 2 || school != 2 || !s.in.Room() {
		t.Errorf("the gauge got in %d letters, and others %d and %d", gauge, clinic, school)
	}
}
