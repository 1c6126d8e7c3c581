package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/field"
)

func newUnaskedScript(t *testing.T) *script {
	s := newScript(t)
	s.deaf, s.o.Unasked, s.o.HasNotices = true, true, func(time.Duration) bool { return true }
	return s
}

func TestAnUnaskedLetterLeavesWithNoQuestionOnceAFriendHasItsEra(t *testing.T) {
	s := newUnaskedScript(t)
	s.darken(true)
	s.offer(2, 1, time.Hour)
	s.sent("")
	s = newUnaskedScript(t)
	s.offer(2, 1, time.Hour)
	if s.sent("1.0 after 0, 2.0 after 1"); len(s.questions) > 0 || !s.requests[0].Unasked() {
		t.Errorf("%d questions, and it left at %v", len(s.questions), s.requests[0].LeftAt)
	}
}

func TestANameThatFellSilentIsAskedFirst(t *testing.T) {
	s := newUnaskedScript(t)
	s.offer(1, 1, time.Hour)
	s.Wait(2 * time.Second)
	s.offer(1, 1, time.Hour)
	s.Wait(time.Minute)
	if s.sent("1.0 after 0"); s.o.Counts.PieceCopies != 1 {
		t.Errorf("it went %d times", s.o.Counts.PieceCopies)
	}
}

func TestALetterAsksFirstIfItsLookUpFailsOrShowsAnotherEra(t *testing.T) {
	for lookUp, era := range map[time.Duration]uint64{2 * time.Second: 0, time.Millisecond: letter.PublishEra(5)} {
		s := newUnaskedScript(t)
		s.absent = true
		s.offer(1, 1, time.Hour)
		s.Wait(lookUp)
		s.absent, s.published = false, era
		s.o.Reachable(s.Now, "far", true)
		s.Wait(time.Millisecond)
		s.sent("")
		if s.restart(); s.o.lineup.unsettled[0].left {
			t.Errorf("after a look-up of %v it counts as having left", lookUp)
		}
	}
}

func TestANameWhoseFriendsCannotWriteIsAskedForAFreshReceipt(t *testing.T) {
	s := newUnaskedScript(t)
	s.offer(1, 1, time.Hour)
	s.head.Blank = s.Log.Ticket(s.numbers[1])
	s.say(letter.Taken, 1)
	s.requests = nil
	s.offer(1, 1, time.Hour)
	s.sent("")
}

func TestNoLetterLeavesUnaskedWhileNoticesMayBeMissing(t *testing.T) {
	s := newUnaskedScript(t)
	s.o.HasNotices = func(time.Duration) bool { return false }
	s.offer(1, 1, time.Hour)
	s.sent("")
}

func TestAnUnaskedLetterMovesToAnEraThatIsOlderThanItself(t *testing.T) {
	for eraAge, want := range map[time.Duration]string{0: "", time.Hour: "1.0 after 0 in era 5"} {
		s := newUnaskedScript(t)
		s.offer(1, 1, time.Hour)
		s.deaf, s.head.Era, s.head.EraAge = false, 5, eraAge
		s.say(letter.OtherEra, 1)
		if s.sent(want); want == "" {
			s.outcomes("1 unknown")
		}
	}
}

func TestAnUnaskedLetterGoesByNoReadingThatMayHaveDrifted(t *testing.T) {
	for quiet, byTimeOfDay := range map[time.Duration]bool{40 * time.Second: false, 55 * time.Second: true} {
		s := newUnaskedScript(t)
		s.offer(1, 1, time.Hour)
		s.head.Clock = time.Hour
		s.say(letter.Taken, 1)
		s.Wait(quiet)
		if s.offer(1, 1, time.Hour); s.requests[0].Unasked() != byTimeOfDay {
			t.Errorf("after %s it left at %s", quiet, s.requests[0].LeftAt)
		}
	}
}

func TestOnAThinWayALetterGoesUnaskedOnceTheClockIsReadAndNoQueueStands(t *testing.T) {
	for way, want := range map[field.Limit]string{{Thin: 9}: "2.0 after 1", {Thin: 9, Load: 1}: ""} {
		s := newUnaskedScript(t)
		s.way, s.deaf, s.head.Clock = way, false, time.Hour
		s.offer(1, 1, time.Hour)
		if s.requests[0].Unasked() {
			t.Error("a first letter went by the time of day, which a thin way outlasts")
		}
		s.say(letter.Taken, 1)
		s.deaf, s.requests = true, nil
		s.offer(1, 1, time.Hour)
		s.sent(want)
	}
}
