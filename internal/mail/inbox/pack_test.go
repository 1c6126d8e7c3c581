package inbox

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

// mixedBurst has letters taken and read, refused, and passed with no verdict, in turn. Every other one has a key.
func (s *script) mixedBurst(letters uint64) {
	for n, last := uint64(1), uint64(0); n <= letters; n++ {
		item := ask(letter.Cancel, n)
		if n%3 == 1 {
			item, last = piece(n, last, letter.PieceSize, 0), n
			item.Piece = item.Piece[:item.Size]
		}
		if n%2 == 0 {
			item.Tag = letter.Tag{1, byte(n), byte(n >> 8)}
		}
		if n%3 != 0 {
			s.in.Receive(s.Now, &post.Datagram{From: "far"}, &letter.Request{Items: []letter.Item{item}})
			s.Wait(time.Second)
			s.in.Free(s.Now, s.in.Entries(0), func(error) {})
		}
	}
}

func TestPackedVerdictsGiveTheSameAnswersThroughTrimsAndLosses(t *testing.T) {
	const letters = 3000
	s := newScript(t)
	s.in.Memory = 5 * verdictMemory
	s.mixedBurst(letters)
	for _, fault := range []func(){func() {}, s.restart, func() { s.Boot(&disk.Memory{}, disk.Origin{Suspect: "it is empty"}) }} {
		fault()
		if s.Wait(time.Minute); len(s.in.byKey) > 5*leastPacked {
			t.Fatalf("%d verdicts are whole", len(s.in.byKey))
		}
		for n := uint64(1); n <= letters; n += 7 {
			s.hears(fmt.Sprint(n, " ", []string{"missing", "taken", "refused"}[n%3]), ask(letter.Query, n))
		}
	}
	s.head.Oldest = nth(letters + 1)
	if s.hears("3001 taken", piece(letters+1, letters-2, 0, 0)); len(s.in.sources["far"].packs) > 0 || s.in.live > 1000 {
		t.Errorf("%d bytes are still live", s.in.live)
	}
}

func TestAJoinKnowsALetterThatTheOtherBranchHasPackedAndTrimmed(t *testing.T) {
	s := newScript(t)
	s.fork(func() {
		s.in.Memory = 5 * verdictMemory
		s.Wait(time.Minute)
		s.mixedBurst(3000)
	})
	s.reads("")
}

func FuzzPack(f *testing.F) {
	f.Add(encodePack([]*verdict{{from: &source{name: "far"}, number: mark.Ticket{Mark: nth(5)}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if from, _, p := parsePack(data); p != nil && (from == "" || len(p.rows) < 2) {
			t.Errorf("%q has %+v", from, p)
		}
	})
}
