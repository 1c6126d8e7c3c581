package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// A dark friend's link stays up, like that of a node which relays without its store.

// repeats sends an item for 30 s, with any blank receipt that it is given, and returns the last verdict.
func (s *script) repeats(item letter.Item) (verdict letter.Verdict) {
	for range 30 {
		s.answers = nil
		s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Items: []letter.Item{item}})
		s.Wait(time.Second)
		for _, a := range s.answers {
			if !a.Blank.None() {
				item.Receipt = a.Blank
			}
			for _, r := range a.Reports {
				verdict = r.Verdict
			}
		}
	}
	return verdict
}

func TestMailIsTakenBehindFriendsThatOnlyRelay(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	if verdict := s.repeats(take(1, 0)); verdict != letter.Uncopied {
		t.Errorf("it says %q", words[verdict])
	}
	s.reads("1")
}

func TestMailIsTakenAfterARestartBehindFriendsThatOnlyRelay(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	s.restart()
	s.repeats(take(1, 0))
	s.reads("1")
}

func TestALetterWithNoReceiptIsNotTakenAfterARestartBehindFriendsThatOnlyRelay(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	s.restart()
	s.Wait(30 * time.Second)
	s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Items: []letter.Item{take(1, 0)}})
	if s.Wait(time.Second); s.in.Counts.Received != 0 {
		t.Error("it was taken, though a lost branch may have refused it")
	}
}

func TestALetterExpiresOnlyOnceAFriendThatOnlyRelaysIsMended(t *testing.T) {
	s := newScript(t)
	s.dark("a")
	if verdict := s.repeats(ask(letter.Cancel, 1)); verdict != letter.Stopped {
		t.Errorf("while that friend may know better, it says %q", words[verdict])
	}
	if mute := s.Log.MuteFriends(); len(mute) != 1 || mute[0] != "a" {
		t.Errorf("the status names %q", mute)
	}
	s.Friends[0].Dark = false
	if verdict := s.repeats(ask(letter.Cancel, 1)); verdict != letter.Refused {
		t.Errorf("it says %q", words[verdict])
	}
}

func TestAnOrphanIsNotTakenAgainBehindFriendsThatHeardNothingOfCopies(t *testing.T) {
	knownissue.Expect(t, "A letter can arrive twice if links carry mail but no copies, and both ends then lose their disks")
	s := newScript(t)
	s.readAndLost()
	orphan := take(1, 0)
	orphan.Orphan.Since = nth(1)
	s.hears("1 unknown", orphan)
}
