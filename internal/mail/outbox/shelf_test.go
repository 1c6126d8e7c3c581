package outbox

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// shelveAll leaves no memory for unconfirmed letters for a while.
func (s *script) shelveAll() {
	s.Helper()
	s.Wait(2 * time.Second)
	s.o.Memory = 1
	s.o.Advance(s.Now)
	s.Wait(2 * linger)
	if s.o.Memory, s.requests = 0, nil; s.o.timetable.waiting() != 0 || s.o.queued != 0 {
		s.Fatalf("%d letters and %d queues are still in memory", s.o.timetable.waiting(), s.o.queued)
	}
}

func (s *script) farReturns() {
	s.absent, s.o.Wake = false, func() {}
	s.o.shelf.SetListed(s.Now, s.o.names["far"].name.ID(), true)
	s.o.Advance(s.Now)
	s.Wait(100 * time.Millisecond)
}

func TestAShelvedLetterSettlesOnlyOnAnAnswerThatProvesIt(t *testing.T) {
	for _, c := range []struct {
		left, restarts bool // before it is shelved
		era            mark.Term
		answer         letter.Verdict
		want           string
	}{
		{false, false, 0, letter.Refused, ", 1 expired"},
		{false, true, 5, letter.Refused, ", 1 expired"},
		{false, false, 0, letter.Forgotten, ", 1 expired"},
		{false, true, 0, letter.Forgotten, ""},
		{false, false, 0, letter.Stopped, ""},
		{true, false, 0, letter.Taken, ", 1 delivered"},
		{true, false, 0, letter.Refused, ", 1 expired"},
		{true, false, 5, letter.Refused, ""},
		{true, false, 0, letter.Forgotten, ""},
		{true, false, 0, letter.Uncopied, ""},
	} {
		s := newScript(t)
		s.absent = !c.left
		if s.offer(1, 1, time.Second); c.restarts {
			s.restart()
		}
		s.shelveAll()
		s.restart()
		s.head.Era = c.era
		if s.farReturns(); len(s.items()) == 0 || s.items()[0].Ask != letter.Cancel {
			t.Fatalf("%+v: it sent %+v", c, s.items())
		}
		s.say(c.answer, 1)
		for range 2 {
			s.Wait(time.Second)
			s.outcomes("1 unconfirmed" + c.want)
			s.restart()
		}
	}
}

func TestAShelvedLettersFinalStateOutlastsALostDiskBehindFullFriends(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Second)
	s.shelveAll()
	s.leaveOnlyMarks()
	s.restart()
	s.farReturns()
	s.say(letter.Taken, 1)
	for range 3 {
		s.Wait(time.Minute)
		s.outcomes("1 unconfirmed, 1 delivered")
		s.loseDisk()
	}
}

func TestShelvedLettersAreRecalledAFewAtATimeAndInTurn(t *testing.T) {
	const letters, stuck = 200, 2 * mostRecalled
	s := newScript(t)
	s.absent = true
	s.offer(letters, 1, time.Second)
	s.shelveAll()
	s.farReturns()
	for range 300 {
		var asked []int
		for _, item := range s.items() {
			if n := slices.Index(s.numbers, item.Number.Mark); n > stuck {
				asked = append(asked, n)
			}
		}
		s.say(letter.Refused, asked...)
		if s.Wait(time.Second); len(s.o.shelf.recalled) > mostRecalled {
			t.Fatalf("%d are recalled at once", len(s.o.shelf.recalled))
		}
	}
	if left := s.o.names["far"].shelf.letters; left != stuck {
		t.Errorf("%d are still shelved, and only %d have had no answer", left, stuck)
	}
	s.Own.Size = 1 << 20
	if s.churn(); len(s.o.shelf.recalled)+len(s.o.shelf.byID) != 0 {
		t.Errorf("it still asks about %d forgotten letters", len(s.o.shelf.recalled))
	}
}

func TestAShelvedLetterThatLeftIsRefusedOnlyInItsEra(t *testing.T) {
	for era, want := range map[mark.Term]string{0: "", 5: ", 1 expired, 2 expired", 6: ""} {
		for _, trims := range []bool{false, true} {
			s := newScript(t)
			s.head.Era = 5
			s.offer(2, 1, time.Second)
			if s.shelveAll(); trims {
				for range 20 {
					s.Log.Append(s.Now, append([]byte{0xff}, make([]byte, 60_000)...))
					s.Wait(time.Second)
				}
			}
			s.restart()
			s.head.Era = era
			s.farReturns()
			s.say(letter.Refused, 1, 2)
			s.Wait(time.Second)
			s.outcomes("1 unconfirmed, 2 unconfirmed" + want)
		}
	}
}

type atStage struct {
	noCarrier
	stage Stage
}

func (c atStage) Stage(*Letter) Stage           { return c.stage }
func (atStage) Carriage(*Letter) *mail.Carriage { return &mail.Carriage{} }

func TestAShelvedLetterThatAskedForCouriersExpiresUnlessOneHadIt(t *testing.T) {
	for stage, want := range map[Stage]string{Wished: ", 1 expired", Carried: ""} {
		s := newScript(t)
		s.o.SetCarrier(atStage{stage: stage})
		s.offer(1, 1, time.Second)
		s.shelveAll()
		s.farReturns()
		s.say(letter.Refused, 1)
		s.Wait(time.Second)
		s.outcomes("1 unconfirmed" + want)
	}
}

func TestAShelvedLetterThatWasStoppedSettles(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Second)
	s.Wait(2 * time.Second)
	s.say(letter.Stopped, 1)
	s.shelveAll()
	s.farReturns()
	s.say(letter.Refused, 1)
	s.Wait(time.Second)
	s.outcomes("1 unconfirmed, 1 expired")
}

func TestANameKeepsItsVerdictsForShelvedLetters(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Second)
	number := s.o.lineup.unsettled[0].number
	s.shelveAll()
	s.offer(1, 1, time.Hour)
	far := s.o.ledger.to(0)
	if oldest := s.o.oldest(far); oldest != number {
		t.Errorf("it may forget all below %v, and %v is shelved", oldest, number)
	}
	s.farReturns()
	s.say(letter.Refused, 1)
	if s.Wait(time.Second); !number.Less(s.o.oldest(far)) {
		t.Error("it may still forget nothing")
	}
}

func TestAShelvedLetterThatACourierHadSettles(t *testing.T) {
	knownissue.Expect(t, "A shelved message can stay unconfirmed")
	s := newScript(t)
	s.o.SetCarrier(atStage{stage: Carried})
	s.offer(1, 1, time.Second)
	s.shelveAll()
	s.farReturns()
	s.say(letter.Refused, 1)
	s.Wait(time.Second)
	s.outcomes("1 unconfirmed, 1 expired")
}

func TestALetterWithARefusalIsShelvedLast(t *testing.T) {
	s := newScript(t)
	s.offer(2, 1, time.Second)
	s.Wait(2 * time.Second)
	s.say(letter.Stopped, 1)
	s.Wait(time.Second)
	for range 2 {
		if s.o.timetable.overdue.Pop().stopped || !s.o.timetable.overdue.Pop().stopped {
			t.Error("it is the first")
		}
		s.restart()
	}
}
