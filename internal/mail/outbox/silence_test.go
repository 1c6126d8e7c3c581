package outbox

import (
	"testing"
	"time"
)

func TestALetterLeavesOnItsOwnNoteOnlyBehindAFriendThatWouldSaySo(t *testing.T) {
	s := newScript(t)
	for _, friend := range s.Friends {
		friend.Dark = true
	}
	s.offer(1, 1, time.Hour)
	s.Wait(2 * time.Minute)
	s.sent("")
	s.Log.Friends.Linked("b", false)
	s.Wait(25 * time.Second)
	s.sent("1.0 after 0")
}

func TestALetterDoesNotWaitForFriendsThatHaveNoStore(t *testing.T) {
	s := newScript(t)
	for i, name := range s.Log.Friends.Names() {
		s.Friends[i].Dark = true
		s.Log.Friends.Linked(name, false)
		s.Log.Friends.SetStoreless(name, true)
	}
	s.offer(1, 1, time.Hour)
	s.Wait(3 * time.Second)
	s.sent("1.0 after 0")
}
