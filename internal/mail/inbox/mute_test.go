package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// storeless makes all friends dark. Their links stay up, and one says that it relays without its store.
func (s *script) storeless() {
	s.dark("abc")
	s.Log.Friends.Linked("a", false)
}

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
	s.storeless()
	if verdict := s.repeats(take(1, 0)); verdict != letter.Uncopied {
		t.Errorf("it says %q", words[verdict])
	}
	s.reads("1")
}

func TestMailIsTakenAfterARestartBehindFriendsThatOnlyRelay(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	s.restart()
	s.storeless()
	s.repeats(take(1, 0))
	s.reads("1")
}

func TestALetterWithNoReceiptIsNotTakenAfterARestartBehindFriendsThatOnlyRelay(t *testing.T) {
	s := newScript(t)
	s.dark("abc")
	s.restart()
	s.storeless()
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
	if mute := s.Log.Friends.MuteFriends(); len(mute) != 1 || mute[0] != "a" {
		t.Errorf("the status names %q", mute)
	}
	s.Friends[0].Dark = false
	if verdict := s.repeats(ask(letter.Cancel, 1)); verdict != letter.Refused {
		t.Errorf("it says %q", words[verdict])
	}
}

func TestAnOrphanIsNotTakenAgainBehindFriendsThatHeardNothingOfCopies(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newScript(t)
		if s.dark("abc"); restarts {
			s.restart()
		}
		s.repeats(take(1, 0))
		s.repeats(take(1, 0))
		before, _ := s.in.Read(s.Now, new(feed.Cursor), new(feed.Names), 100)
		s.dark("")
		s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"})
		orphan := take(1, 0)
		orphan.Orphan.Since = nth(1)
		s.hears("1 taken", orphan)
		if s.reads("1"); len(before) > 0 {
			t.Error("it could be read before the loss too")
		}
	}
}

func TestABlankReceiptCastsNoDoubtOnceFriendsHaveAll(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", take(1, 0))
	item := take(2, 1)
	item.Receipt = s.in.blankReceipt(s.Log.LastDurable())
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is lost"})
	s.hears("2 taken", item)
}
