package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// overtake has one letter stand for an alert's lost one, which may have left, and another follow it.
func (s *script) overtake() {
	s.offer(1, 1, time.Hour)
	s.overtakeFirst()
}

func (s *script) overtakeFirst() {
	s.absent = true
	s.offer(1, 1, time.Hour)
	s.o.stand(s.Now, s.o.catalog.byNumber[s.numbers[1]], overtaken)
	s.Wait(time.Second)
	s.absent = false
	s.restart()
}

func TestAnOvertakenLetterIsOnlyAskedAbout(t *testing.T) {
	s := newScript(t)
	s.overtake()
	s.sent("query 1 after 0, 2.0 after 1")
	s.say(letter.Taken, 1)
	s.Wait(100 * time.Millisecond) // for company
	s.outcomes("1 delivered")
}

func TestAnOutrunLetterHoldsUpNeitherMailNorACrowdedDestination(t *testing.T) {
	s := newScript(t)
	s.overtake()
	s.say(letter.Missing, 1)
	s.sent("query 2 after 0")
	s.outcomes("")
	s.head.Crowded = true
	s.say(letter.Taken, 2)
	s.sent("")
	s.head.Crowded = false
	s.deliverMany()
	s.offer(1, 1, time.Hour)
	s.head.Crowded = true
	s.say(letter.Taken, len(s.numbers)-1)
	s.sent("cancel 1")
}

// deliverMany leaves the name with verdicts that are worth forgetting.
func (s *script) deliverMany() {
	for range worthForgetting {
		s.offer(1, 1, time.Hour)
		s.say(letter.Taken, len(s.numbers)-1)
	}
	s.Wait(time.Second)
}

func TestATrimKeepsALetterOutrun(t *testing.T) {
	s := newScript(t)
	s.overtake()
	s.say(letter.Missing, 1)
	s.say(letter.Taken, 2)
	for range 100 {
		s.offer(1, 60_000, time.Hour)
		s.say(letter.Taken, len(s.numbers)-1)
	}
	s.head.Last = mark.Ticket{}
	s.restart()
	s.Wait(time.Minute)
	s.sent("")
}

// After a restart the sender cannot count the letters that have followed, so the destination may be full of their verdicts.
func TestAnOutrunLetterGivesWayAtAFullDestinationOnceLaterOutcomesAreForgotten(t *testing.T) {
	for _, forgets := range []bool{false, true} {
		s := newScript(t)
		s.Own.Size = 1
		s.overtake()
		s.say(letter.Missing, 1)
		s.say(letter.Taken, 2)
		for forgets && len(s.numbers) < 2*s.Log.Memory() {
			s.offer(1, 1, time.Hour)
			s.say(letter.Taken, len(s.numbers)-1)
		}
		s.restart()
		s.head.Full = true
		s.offer(1, 1, time.Hour)
		s.Wait(time.Second)
		if pending := s.o.catalog.byNumber[s.numbers[1]].pending(); pending == forgets {
			t.Errorf("with %d letters behind it, pending is %t", len(s.numbers)-2, pending)
		}
	}
}

func TestAnOutrunLetterGivesWayBeforeLaterVerdictsCanFillASmallDisk(t *testing.T) {
	const fit = 20_000 // in a megabyte
	s := newScript(t)
	s.overtake()
	s.say(letter.Missing, 1)
	s.say(letter.Taken, 2)
	for s.o.catalog.byNumber[s.numbers[1]].pending() {
		if len(s.numbers) > fit {
			t.Fatalf("it is pending with %d letters behind it", fit)
		}
		s.offer(1, 1, time.Hour)
		s.say(letter.Taken, len(s.numbers)-1)
	}
}

func TestAnOutrunLetterWaitsForItsDeadlineThoughManyHaveFollowedToACrowdedDestination(t *testing.T) {
	knownissue.Expect(t, "Mail that a half-open node's later mail has passed can fail early, or be unknown")
	s := newScript(t)
	s.overtake()
	s.say(letter.Missing, 1)
	s.say(letter.Taken, 2)
	s.head.Crowded = true
	if s.deliverMany(); !s.o.catalog.byNumber[s.numbers[1]].pending() {
		t.Error("it has failed")
	}
}

func TestAnOutrunLetterThatNeverLeftWaitsForItsDeadlineAndKeepsNoVerdicts(t *testing.T) {
	s := newScript(t)
	s.absent = true
	s.offer(1, 1, time.Hour)
	s.overtakeFirst()
	s.say(letter.Missing, 1)
	s.say(letter.Taken, 2)
	s.head.Crowded = true
	s.deliverMany()
	s.restart()
	s.offer(1, 1, time.Hour)
	first := s.o.catalog.byNumber[s.numbers[1]]
	if oldest := s.requests[0].Oldest; !first.pending() || !s.numbers[2].Less(oldest) {
		t.Fatalf("pending is %t, and the destination must remember from %v on", first.pending(), oldest)
	}
	s.say(letter.Taken, len(s.numbers)-1)
	s.Wait(time.Hour)
	if s.say(letter.Forgotten, 1); first.verdict != letter.Refused {
		t.Errorf("its verdict is %v", first.verdict)
	}
}

func TestARepeatedLetterThatMayHaveArrivedIsAskedAboutByItsFormerNumber(t *testing.T) {
	s := newScript(t)
	s.offerKeyed("a", time.Hour)
	s.overtakeFirst()
	s.offerKeyed("a", time.Hour)
	s.restart()
	if s.sent("2.0 after 0, query 1 after 2"); s.requests[0].Oldest != s.numbers[1] {
		t.Errorf("the destination may forget up to %v", s.requests[0].Oldest)
	}
	s.say(letter.Taken, 1)
	s.Wait(time.Second)
	s.outcomes("3 delivered")
}
