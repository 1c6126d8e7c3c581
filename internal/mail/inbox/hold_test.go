package inbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

func TestLettersThatWaitForRoomShutOutNoUrgentOne(t *testing.T) {
	const size = 20_000
	s := newScript(t)
	s.Own.SetFree(disk.FullReserve / 8)
	offer := func(from string, n uint64, urgent bool) {
		q := &letter.Request{}
		for index := range letter.Count(size) {
			item := piece(n, 0, size, index)
			item.Urgent = urgent
			q.Items = append(q.Items, item)
		}
		s.answers = nil
		s.in.Receive(s.Now, &post.Datagram{From: identity.Name(from)}, q)
	}
	for i := range 2*maxHeld/size + 10 {
		offer(fmt.Sprint("home-", i), 1, false)
	}
	s.Wait(time.Second)
	offer("one-more", 1, false)
	if s.Wait(time.Second); !slices.ContainsFunc(s.answers, func(a letter.Answer) bool { return a.Full }) {
		t.Error("a sender whose letter is turned away is not told of the full disk")
	}
	offer("hurt", 2, true)
	s.Wait(time.Second)
	s.reads("2")
}

// Their sender has cancelled them all meanwhile, and the cancels need several datagrams.
func TestLettersThatOutlastASilenceAreTakenOnlyOnceTheyAreNamedAgain(t *testing.T) {
	s := newScript(t)
	s.in.bytes = maxBytes
	s.hears("", take(1, 0), take(2, 1), take(3, 2))
	s.Wait(2 * visitLife)
	s.in.bytes = 0
	s.hears("")
	s.hears("3 stopped, 3 refused", ask(letter.Cancel, 3))
	s.reads("")
	s.hears("1 taken", ask(letter.Query, 1))
}
