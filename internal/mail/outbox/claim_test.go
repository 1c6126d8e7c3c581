package outbox

import (
	"reflect"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

const halfEra = 77

func at(place uint64) mark.Mark { return mark.Mark{Place: place, Boot: 5} }

// A halfOpen plays the admissions of a destination that has read all up to a place.
type halfOpen struct {
	readTo   uint64
	claim    *letter.Claim // the last
	admitted bool
	waits    []letter.Wait
	requests int
}

func (h *halfOpen) admits(q *letter.Request) bool {
	w := letter.Wait{Era: halfEra, Serial: q.Serial}
	h.requests++
	if !q.HasPiece() {
		h.claim = q.Claim
	}
	switch c := q.Claim; {
	case q.OnlyDrafts():
		return false
	case c == nil && h.admitted && q.HasPiece() && q.Era == halfEra:
		return true
	case c == nil:
	case c.Position.Place > h.readTo:
		w.Reason = letter.Unread
	case c.Trial:
		w.Reason = letter.OnTrial
	default:
		h.admitted = true
		return true
	}
	h.waits = append(h.waits, w)
	return false
}

// drownFar has the destination open half.
func (s *script) drownFar(readTo uint64) {
	s.half, s.head, s.requests = &halfOpen{readTo: readTo}, letter.Answer{Era: halfEra}, nil
}

// deliver sends a letter, which is taken at that position.
func (s *script) deliver(p letter.Position) {
	s.offer(1, 1, time.Hour)
	s.head.Position = p
	s.say(letter.Taken, len(s.numbers)-1)
}

func (s *script) claimed(want *letter.Claim) {
	s.Helper()
	if !reflect.DeepEqual(s.half.claim, want) {
		s.Fatalf("claimed %+v, want %+v", s.half.claim, want)
	}
}

func (s *script) waitsFor(want string) {
	s.Helper()
	list, _, err := s.o.Waiting(s.Now, none, 100)
	if err != nil || len(list) == 0 || list[len(list)-1].WaitingFor != want {
		s.Fatalf("%+v, %v; want %q", list, err, want)
	}
}

func TestASenderWithNoEarlierMailIsAdmittedAtOnce(t *testing.T) {
	s := newScript(t)
	s.drownFar(0)
	s.offer(1, 100, time.Hour)
	s.claimed(&letter.Claim{Era: halfEra})
	s.sent("1.0 after 0 in era 77")
}

func TestAClaimHasTheLastPositionAfterRestartsAndTrims(t *testing.T) {
	s := newScript(t)
	s.Own.Size, s.head.Current = 1<<20, true
	s.deliver(letter.Position(at(10)))
	s.deliver(letter.Position(at(20)).Short())
	for range 3 * s.Log.Memory() {
		if _, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: "other", Body: make([]byte, 500), Deadline: time.Hour}); err != nil {
			t.Fatal(err)
		}
		s.o.settlement.settle(s.Now, s.o.queueOf("other").open.first, letter.Unknown)
		s.Wait(time.Millisecond)
	}
	if s.restart(); s.o.catalog.withNumber(s.numbers[1]) != nil {
		t.Fatal("no outcome was forgotten")
	}
	s.drownFar(20)
	s.offer(1, 1, time.Hour)
	s.claimed(&letter.Claim{Era: halfEra, Position: at(20)})
	s.sent("3.0 after 0 in era 77")
}

func TestMailWaitsCheaplyBehindAnUnreadLetter(t *testing.T) {
	s := newScript(t)
	s.deliver(letter.Position(at(10)))
	s.drownFar(9)
	s.offer(1, 1, time.Hour)
	s.Wait(10 * time.Minute)
	s.sent("")
	s.waitsFor(mail.ForHistory)
	off := newScript(t)
	off.deliver(letter.Position{})
	off.deaf = true
	off.offer(1, 1, time.Hour)
	if off.Wait(10 * time.Minute); s.half.requests > len(off.questions)+len(off.requests)+1 {
		t.Errorf("%d requests, and %d for a name that is off", s.half.requests, len(off.questions)+len(off.requests))
	}
	s.half.readTo = 10
	s.Wait(10 * time.Second)
	s.sent("2.0 after 0 in era 77")
	s.waitsFor(mail.ForAnswer)
}

func TestOnlyASenderThatKnowsItsPastClaims(t *testing.T) {
	for name, before := range map[string]func(*script){
		"a receipt had no position": func(s *script) { s.deliver(letter.Position(at(1))); s.deliver(letter.Position{}) },
		"it has lost history": func(s *script) {
			s.Friends[0].Wipe()
			s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
		},
		"it is half open":   (*script).drown,
		"it was imported":   func(s *script) { s.o.Imported(s.Now); s.Wait(time.Second); s.restart() },
		"a letter has left": func(s *script) { s.offer(1, 1, time.Hour); s.restart() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.deliver(letter.Position(at(1)))
			before(s)
			s.drownFar(100)
			s.offer(1, 1, time.Hour)
			s.Wait(time.Minute)
			s.claimed(nil)
			s.sent("")
			s.waitsFor(mail.ForHistory)
		})
	}
}

func TestAnOutcomeOfAnEarlierReleaseAllowsNoClaimUntilTheNextReceipt(t *testing.T) {
	for _, last := range []mark.Mark{none, at(3)} {
		track := readTrack(wire.NewReader(nil), 9, last, at(3))
		if c := track.claim(halfEra); c != nil {
			t.Errorf("%+v", c)
		}
		track.hear(&letter.Answer{Last: mark.Ticket{Mark: at(4)}, Position: letter.Position(at(50))})
		if c := track.claim(halfEra); c == nil || c.Position != at(50) {
			t.Errorf("%+v", c)
		}
	}
}

func TestAStrandedLetterIsAbandonedOnlyOnceItHasFailed(t *testing.T) {
	s := newScript(t)
	s.offer(2, 1, 10*time.Minute)
	s.drownFar(0)
	s.Wait(time.Minute)
	s.offer(1, 1, time.Hour)
	s.Wait(9*time.Minute - time.Second)
	s.outcomes("")
	s.Wait(21 * time.Second)
	s.outcomes("1 unconfirmed, 2 unconfirmed, 1 unknown, 2 unknown")
	claim := &letter.Claim{Era: halfEra, Abandoned: mark.Set{{Mark: s.numbers[1], Last: s.numbers[2].Place}}}
	s.claimed(claim)
	s.sent("3.0 after 0 in era 77")

	s.half.admitted = false
	s.restart()
	s.claimed(claim)
	s.head.Position = letter.Position(at(0xf00))
	s.say(letter.Taken, 3)
	s.half.readTo = 0xf00
	s.offer(1, 1, time.Hour)
	s.claimed(&letter.Claim{Era: halfEra, Position: at(0xf00)})
}

func TestNothingIsAbandonedAsANodeComesInReachThatIsAboutToBeWhole(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Minute)
	s.absent = true
	s.Wait(time.Minute)
	s.offer(1, 1, time.Hour)
	s.Wait(time.Minute)
	s.drownFar(0)
	s.absent = false
	s.o.Reachable(s.Now, "far", true)
	if s.Wait(leastTrial - time.Second); s.half.claim == nil || !s.half.claim.Trial {
		t.Fatalf("%+v", s.half.claim)
	}
	s.outcomes("1 unconfirmed")
	s.Wait(11 * time.Second)
	s.outcomes("1 unconfirmed, 1 unknown")
}

func TestNothingIsAbandonedIfThatWouldNotHelp(t *testing.T) {
	s := newScript(t)
	s.deliver(letter.Position(at(10)))
	s.offer(1, 1, time.Hour)
	s.drownFar(9)
	s.offer(1, 1, time.Hour)
	s.Wait(time.Minute)
	s.outcomes("1 delivered")
}

func TestALetterThatLeftInPartIsTakenBackAndNotAbandoned(t *testing.T) {
	s := newScript(t)
	s.offer(1, mail.MaxBody, time.Hour)
	s.drownFar(0)
	s.Wait(10 * time.Second)
	if s.outcomes(""); len(s.requests) == 0 || s.requests[0].Era != halfEra {
		t.Errorf("%d requests", len(s.requests))
	}
}

func TestALetterThatTheHalfOpenEraNeverTookGoesToTheOldEra(t *testing.T) {
	s := newScript(t)
	s.drownFar(0)
	s.offer(2, 1, time.Hour)
	s.half, s.head = nil, letter.Answer{}
	s.answer(letter.Report{Verdict: letter.OtherEra, Asked: halfEra, NeverTaken: true}, 1)
	s.answer(letter.Report{Verdict: letter.OtherEra, Asked: halfEra}, 2)
	s.Wait(time.Second)
	s.outcomes("2 unknown")
	s.head.Position = letter.Position(at(3))
	s.say(letter.Taken, 1)
	s.restart()
	s.deaf = true
	if s.offer(1, 1, time.Hour); s.o.names["far"].era != 0 || s.o.names["far"].track.position != at(3) {
		t.Errorf("%+v", s.o.names["far"])
	}
}

func TestNoClaimAbandonsALetterBelowTheLastThatWasDelivered(t *testing.T) {
	track := track{last: at(5), position: at(50)}
	track.abandon(at(7))
	track.abandon(at(2))
	if c := track.claim(halfEra); c.Abandoned.Has(at(5)) || !c.Abandoned.Has(at(7)) {
		t.Errorf("%+v", c)
	}
}
