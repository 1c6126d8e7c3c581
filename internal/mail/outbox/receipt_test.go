package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Such a refusal answers a cancel that left before the receipt, and the letter may have been read in between.
func TestARefusalFromALaterTermThanTheReceiptMakesNoLetterExpired(t *testing.T) {
	for term, want := range []string{"expired", "unknown"} {
		for _, verdict := range []letter.Verdict{letter.Stopped, letter.Refused} {
			s := newScript(t)
			s.offer(1, 1, time.Second)
			s.Wait(2 * time.Second)
			s.head.Blank = mark.Ticket{Mark: mark.Mark{Place: 3, Boot: 1}, MAC: 7}
			s.answer(letter.Report{})
			s.head.Blank = mark.Ticket{}
			s.answer(letter.Report{Verdict: verdict, Refusal: mark.Ticket{Mark: mark.Mark{Term: mark.Term(term), Place: 9, Boot: 1}}}, 1)
			s.say(letter.Refused, 1)
			s.outcomes("1 unconfirmed, 1 " + want)
		}
	}
}

func TestACouriersRepeatedReceiptWaitsForItsOutcomeToo(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Hour)
	s.Own.Stalled = true
	for range 2 {
		a := letter.Answer{Last: s.Log.Ticket(s.numbers[1]), Reports: []letter.Report{{Number: s.numbers[1], Verdict: letter.Taken}}}
		if record, heard := (Hatch{s.o}).Hear(s.Now, "far", &a); heard && (record.None() || s.Log.Reached(maillog.Confirmed, record)) {
			t.Fatal("it is accepted with no outcome on disk")
		}
		s.Wait(time.Second)
	}
}
