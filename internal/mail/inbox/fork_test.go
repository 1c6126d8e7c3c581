package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// fork has letter 1 taken on a branch that only friend c knows of. It plays the rest on an image, and then joins the two.
func (s *script) fork(onImage func()) {
	image := s.Own.Clone()
	s.dark("ab")
	s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Items: []letter.Item{take(1, 0)}})
	s.Wait(time.Minute)
	s.dark("c")
	s.Boot(image, disk.Origin{})
	onImage()
	s.dark("")
	s.Wait(time.Minute)
	s.restart()
}

func TestAJoinKeepsALetterThatTheOtherBranchPassed(t *testing.T) {
	for _, oldest := range []uint64{1, 2} {
		s := newScript(t)
		s.fork(func() {
			s.head.Oldest = nth(oldest)
			s.hears("2 taken", take(2, 0))
		})
		if s.reads("12"); oldest == 1 {
			s.hears("1 taken", ask(letter.Cancel, 1))
		}
	}
}

// The cancel was held up, and the sender has the lost branch's receipt.
func TestAJoinKeepsALetterThatTheOtherBranchRefused(t *testing.T) {
	s := newScript(t)
	s.fork(func() {
		s.hears("1 stopped", ask(letter.Cancel, 1))
		s.hears("2 taken", take(2, 0))
	})
	s.reads("12")
}

func TestAJoinKnowsALetterThatTheOtherBranchHasFreedAndTrimmed(t *testing.T) {
	s := newScript(t)
	s.fork(func() {
		again := take(1, 0)
		again.Age = 2 * time.Minute
		s.hears("1 taken", again)
		for n := uint64(2); n < 1000; n++ {
			s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Oldest: nth(n), Items: []letter.Item{piece(n, n-1, letter.PieceSize, 0)}})
			s.Wait(time.Second)
			s.in.Free(s.Now, s.in.Entries(0), func(error) {})
		}
	})
	s.reads("")
}
