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
