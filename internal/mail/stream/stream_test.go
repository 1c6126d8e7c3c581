package stream

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

func TestMessagesArriveWholeAndInOrderOverABadWay(t *testing.T) {
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var ends [2]Stream
		var flying, unread [2][][]byte // toward each end
		written := 0
		for now := time.Duration(0); written < 40 || len(unread[0])+len(unread[1]) > 0; now += 10 * time.Millisecond {
			if now > time.Hour {
				t.Fatalf("seed %d: %d and %d messages never came", seed, len(unread[0]), len(unread[1]))
			}
			n := dice.IntN(2)
			s := &ends[n]
			if written < 40 && dice.IntN(10) == 0 {
				message := make([]byte, 1+dice.IntN(1<<dice.IntN(17)))
				rand.NewChaCha8([32]byte{byte(written)}).Read(message)
				s.Write(message)
				unread[1-n], written = append(unread[1-n], message), written+1
			}
			if dice.IntN(50) == 0 {
				s.Rewind()
			}
			for s.Due() <= now {
				datagram := s.Next().Append(nil)
				flying[1-n] = append(flying[1-n], slices.Repeat([][]byte{datagram}, [...]int{0, 1, 1, 1, 1, 1, 1, 2}[dice.IntN(8)])...)
			}
			for range len(flying[n]) / 2 * 2 / (1 + dice.IntN(2)) {
				i := dice.IntN(len(flying[n]))
				s.Receive(now, ReadSegment(wire.NewReader(flying[n][i])))
				flying[n] = slices.Delete(flying[n], i, i+1)
			}
			for message, _, _ := s.Read(); message != nil; message, _, _ = s.Read() {
				if len(unread[n]) == 0 || !bytes.Equal(message, unread[n][0]) {
					t.Fatalf("seed %d: a wrong message of %d bytes", seed, len(message))
				}
				unread[n] = unread[n][1:]
			}
		}
	}
}

func TestARewindSendsOneFragmentUntilThatIsAcknowledged(t *testing.T) {
	var s Stream
	s.Write(make([]byte, 10*Fragment))
	burst := func() (n int) {
		for ; s.Due() == 0; n++ {
			s.Next()
		}
		return n
	}
	first := burst()
	s.Rewind()
	second := burst()
	s.Receive(0, Segment{Ack: Fragment})
	if third := burst(); first != 11 || second != 1 || third != 2 {
		t.Error(first, second, third)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add(Segment{0, 2, []byte{1, 7}}.Append(nil), Segment{3, 0, []byte{1, 9}}.Append(nil))
	f.Fuzz(func(t *testing.T, a, b []byte) {
		var s Stream
		s.Write([]byte("hello"))
		read := 0
		for _, datagram := range [][]byte{a, b, a} {
			s.Receive(0, ReadSegment(wire.NewReader(datagram)))
			s.Next()
			for message, _, _ := s.Read(); message != nil; message, _, _ = s.Read() {
				read += len(message)
			}
		}
		if read > len(a)+len(b) {
			t.Fatalf("%d bytes were read", read)
		}
	})
}
