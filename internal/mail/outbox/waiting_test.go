package outbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

func TestAPersonsListIsHerPartOfTheWhole(t *testing.T) {
	s := newScript(t)
	compare := func(count int) {
		t.Helper()
		want, _, _ := s.o.Waiting(s.Now, mark.Mark{}, 100)
		want = slices.DeleteFunc(want, func(w mail.Waiting) bool { return letter.AuthorOf(w.ID) != 7 })
		first, last, _ := s.o.WaitingOf(s.Now, 7, mark.Mark{}, 2)
		rest, _, err := s.o.WaitingOf(s.Now, 7, last, 100)
		if got := append(first, rest...); err != nil || len(got) != count || !slices.Equal(got, want) {
			t.Fatalf("got %v, %v, want %d: %v", got, err, count, want)
		}
	}
	compare(0)
	for i := range 12 {
		offer := mail.Offer{To: "far", Author: mail.Tray(7 + i%2), IdempotencyKey: fmt.Sprint(i), Deadline: time.Minute + time.Duration(i%3)*time.Hour}
		m, err := s.o.accept(s.Now, s.Now, &offer)
		if err != nil {
			t.Fatal(err)
		}
		s.numbers = append(s.numbers, m.number)
	}
	s.Wait(time.Second)
	compare(6)
	s.say(letter.Taken, 1)
	s.Wait(2 * time.Minute)
	compare(5)
	s.restart()
	s.Wait(time.Second)
	compare(5)
}
