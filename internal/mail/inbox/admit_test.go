package inbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/mesh/post"
)

// position is that in the last answer.
func (s *script) position() letter.Position { return s.answers[len(s.answers)-1].Position }

func (s *script) readsAndAcks(want string) {
	s.Helper()
	s.in.Ack(s.Now, s.reads(want), func(error) {})
	s.Wait(time.Second)
}

// drown loses the node's disk while a friend is off, and opens half.
func (s *script) drown() {
	s.Helper()
	s.dark("c")
	s.Boot(&disk.Memory{}, disk.Origin{Suspect: "wiped"})
	if s.Wait(12 * time.Second); !s.Log.HalfOpen() {
		s.Fatal("it is not half open")
	}
	s.head = letter.Request{Era: s.Log.Era()}
}

func (s *script) becomeWhole() {
	s.Helper()
	s.dark("")
	if s.Wait(time.Minute); !s.Log.Open() || s.Log.HalfOpen() {
		s.Fatal("it is not whole")
	}
	s.head = letter.Request{Era: s.Log.Era()}
}

// claims asks a question, and compares the reasons of the waits. With none, it must be answered.
func (s *script) claims(c letter.Claim, want ...letter.Reason) {
	s.Helper()
	c.Era, s.head.Claim = s.Log.Era(), &c
	s.hears("")
	s.head.Claim = nil
	s.waited(want...)
}

func (s *script) waited(want ...letter.Reason) {
	s.Helper()
	if len(s.waits) != len(want) || len(want) > 0 && s.waits[0].Reason != want[0] || (len(s.answers) > 0) == (len(want) > 0) {
		s.Fatalf("waits %+v and %d answers, want %v", s.waits, len(s.answers), want)
	}
}

func TestAPositionIsShortOnlyForASenderThatKnowsTheRest(t *testing.T) {
	s := newScript(t)
	short := func(want bool, why string) {
		t.Helper()
		if p := s.position(); p.IsShort() != want || p.Place == 0 {
			t.Fatalf("%s: %+v", why, p)
		}
	}
	s.hears("1 taken", take(1, 0))
	short(false, "the first")
	s.hears("2 taken", take(2, 1))
	short(false, "the sender has shown nothing")
	s.head.Heard.Mark = nth(2)
	s.hears("3 taken", take(3, 2))
	short(true, "it has heard the first")
	s.senderBoot++
	s.hears("4 taken", take(4, 3))
	short(false, "it may have been upgraded")
	s.head.Heard.Mark = nth(4)
	s.restart()
	s.hears("5 taken", take(5, 4))
	short(false, "the node has restarted")
}

func TestAHalfOpenNodeTakesMailOnlyOnAClaimThatWasRead(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", take(1, 0))
	read := mark.Mark(s.position())
	s.readsAndAcks("1")
	s.hears("2 taken", take(2, 1))
	unread := mark.Mark(s.position())
	s.drown()

	s.hears("", take(3, 0))
	s.waited(letter.NoClaim)
	s.claims(letter.Claim{Position: unread}, letter.Unread)
	s.claims(letter.Claim{Position: mark.Mark{Place: read.Place, Boot: read.Boot + 2}}, letter.Unread)
	s.claims(letter.Claim{Position: read, Trial: true}, letter.OnTrial)
	s.hears("", take(3, 0))
	s.waited(letter.NoClaim)
	s.claims(letter.Claim{Position: read})
	s.hears("3 taken", take(3, 0))
	s.reads("3")
}

func TestAnAdmissionIsForPiecesOfOneBootAndEra(t *testing.T) {
	s := newScript(t)
	s.drown()
	s.claims(letter.Claim{})
	s.hears("", ask(letter.Cancel, 1))
	s.waited(letter.NoClaim)
	s.head.Era = 0
	s.hears("", take(1, 0))
	s.waited(letter.NoClaim)
	s.head.Era = s.Log.Era()
	s.senderBoot++
	s.hears("", take(1, 0))
	s.waited(letter.NoClaim)

	s.head.Claim = &letter.Claim{Era: s.Log.Era() + 1}
	s.hears("")
	s.waited(letter.NoClaim)
	s.answers = nil
	if s.in.AnswerRider(s.Now, "far", letter.Rider{1}); len(s.answers) > 0 {
		t.Error("a rider has had an answer")
	}
}

func TestTheStatusListsTheSendersThatWait(t *testing.T) {
	s := newScript(t)
	s.drown()
	heldUp := func() []mail.HeldUp { return s.in.HeldUp(s.Now) }
	s.in.Receive(s.Now, &post.Datagram{From: "old"}, &letter.Request{})
	s.Wait(time.Second)
	s.claims(letter.Claim{Position: nth(9)}, letter.Unread)
	if got := heldUp(); len(got) != 2 || got[0] != (mail.HeldUp{From: "old", Waited: 2 * time.Second, Cause: mail.CannotClaim}) || got[1].Cause != mail.MayBeUnread {
		t.Errorf("%+v", got)
	}
	s.claims(letter.Claim{})
	if s.Wait(heldUpLife); len(heldUp()) != 0 {
		t.Errorf("%+v", heldUp())
	}
}

func TestAnAbandonedLetterThatWasPassedIsNeverListed(t *testing.T) {
	s := newScript(t)
	first, repeat := take(2, 1), take(9, 4)
	first.Tag, repeat.Tag = letter.Tag{1}, letter.Tag{1}
	s.hears("1 taken", take(1, 0))
	claim := letter.Claim{Position: mark.Mark(s.position()), Abandoned: mark.Set{{Mark: nth(2), Last: 3}}}
	s.readsAndAcks("1")
	s.hears("2 taken, 3 taken", first, take(3, 2))
	s.drown()
	s.claims(claim)
	s.hears("4 taken", take(4, 0))
	s.becomeWhole()
	s.reads("4")
	s.restart()
	s.reads("4")
	s.hears("9 unknown", repeat)
}

func TestAnAbandonedLetterThatNothingPassedArrives(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", take(1, 0))
	s.drown()
	s.claims(letter.Claim{Abandoned: mark.Set{{Mark: nth(1), Last: 1}}})
	s.becomeWhole()
	s.reads("1")
}

func TestALetterThatWasTakenSinceTheLossStaysThoughItIsAbandoned(t *testing.T) {
	s := newScript(t)
	s.drown()
	s.claims(letter.Claim{})
	s.hears("2 taken", take(2, 0))
	s.claims(letter.Claim{Abandoned: mark.Set{{Mark: nth(1), Last: 5}}})
	s.hears("4 taken", take(4, 2))
	s.becomeWhole()
	s.reads("24")
}

func TestAWholeNodeSaysWhatItsHalfOpenEraNeverTook(t *testing.T) {
	s := newScript(t)
	s.drown()
	half := s.Log.Era()
	s.head.Claim = &letter.Claim{Era: half}
	s.hears("1 taken", take(1, 0))
	s.hears("2 stopped", ask(letter.Cancel, 2))
	s.head.Oldest = nth(3)
	s.hears("3 taken", take(3, 1))
	s.becomeWhole()
	for era, vouched := range map[mark.Term]bool{half: true, half + 1: false} {
		s.head.Era = era
		s.hears("2 other era, 3 taken, 4 other era", s.again(2), take(3, 1), take(4, 3))
		for _, r := range s.answers[0].Reports {
			if r.NeverTaken != (vouched && r.Verdict == letter.OtherEra) {
				t.Errorf("in era %d: %+v", era, r)
			}
		}
	}
}

// Version 0.7 names one run of numbers for all the letters that it abandons.
func TestNoClaimDropsAnEntryUpToItsOwnPosition(t *testing.T) {
	s := newScript(t)
	s.hears("2 taken, 3 taken", take(2, 0), take(3, 2))
	delivered, cursor := mark.Mark(s.position()), s.reads("23")
	s.hears("4 taken", take(4, 3))
	s.drown()
	if _, err := s.in.Read(s.Now, &cursor, &feed.Names{}, 1); err != nil {
		t.Fatal(err)
	}
	s.claims(letter.Claim{Position: delivered, Abandoned: mark.Set{{Mark: nth(1), Last: 4}}})
	s.hears("5 taken", take(5, 0))
	s.becomeWhole()
	s.restart()
	s.reads("235")
}

func TestAnEntryThatIsFreedOutOfTurnCoversAClaimIfItsSenderHasNoUnreadOne(t *testing.T) {
	for _, unreadIsHers := range []bool{false, true} {
		s := newScript(t)
		if unreadIsHers {
			s.hears("1 taken", take(1, 0))
			s.hears("2 taken", take(2, 1))
		} else {
			s.in.write(s.Now, s.in.source("other"), &record{number: mark.Ticket{Mark: nth(1)}, entry: &entry{content: []byte{1}}})
			s.hears("2 taken", take(2, 0))
		}
		last := mark.Mark(s.position())
		s.in.Free(s.Now, []mail.Entry{last.Entry()}, func(error) {})
		s.Wait(time.Second)
		if s.drown(); unreadIsHers {
			s.claims(letter.Claim{Position: last}, letter.Unread)
		} else {
			s.claims(letter.Claim{Position: last})
		}
	}
}

// It passes the entries of other trays unread.
func TestAPersonsCursorCoversNoClaimOnAnothersEntry(t *testing.T) {
	s := newScript(t)
	s.hears("1 taken", take(1, 0))
	last, cursor := mark.Mark(s.position()), s.reads("1")
	s.drown()
	if _, err := s.in.ReadTray(s.Now, 1000, &cursor, &feed.Names{}, 1); err != nil {
		t.Fatal(err)
	}
	s.claims(letter.Claim{Position: last}, letter.Unread)
}

func TestALetterForADormantPersonIsHeldAndShutOutAfterAWhile(t *testing.T) {
	s := newScript(t)
	s.drown()
	s.in.TrayOf = func(time.Duration, mail.Fields, time.Duration, letter.Postmark) (mail.Tray, bool) {
		return mail.DormantTray, true
	}
	s.claims(letter.Claim{})
	hers, trailer := take(1, 0), letter.TrailerOf(&mail.Fields{Person: "ana"})
	hers.Size = 1 + len(trailer)
	hers.Cut([]byte{1}, trailer, 0)
	s.hears("", hers)
	for _, want := range []mark.Mark{none, hers.Number.Mark} {
		s.Wait(shutAfter * 2 / 3)
		s.claims(letter.Claim{})
		if v := s.in.source("far").visit; v.next() == nil {
			t.Fatal("the letter does not wait")
		} else if got := s.in.shutOut(s.Now, v); got != want {
			t.Errorf("%v is shut out, and not %v", got, want)
		}
	}
}
