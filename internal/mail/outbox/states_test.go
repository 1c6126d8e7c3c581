package outbox

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/logtest"
)

func (s *script) state(n int) (mail.Outcome, error) {
	return s.o.Sent(s.Now, letter.ID(logtest.Owner, s.numbers[n], letter.Tag{}))
}

// darken keeps all friends from hearing anything, so that none can even vouch for a note.
func (s *script) darken(dark bool) {
	for _, f := range s.Friends {
		f.Dark = dark
	}
}

func (s *script) stall(stalled bool, friends ...int) {
	for _, i := range friends {
		s.Friends[i].Stalled = stalled
	}
}

func TestALetterIsNotPendingPastItsDeadlineOnADiskThatHangs(t *testing.T) {
	s := newScript(t)
	s.offer(1, 1, time.Second)
	s.Own.Stalled = true
	s.Wait(3*time.Second - 2*time.Millisecond)
	if outcome, err := s.state(1); !errors.Is(err, mail.ErrCatchingUp) {
		t.Errorf("%+v, %v", outcome, err)
	}
}

// Each outcome still waits for its second copy at the deadline, and so is listed with that.
func TestAPageOfOutcomesKeepsItsLimit(t *testing.T) {
	s := newScript(t)
	s.offer(3, 1, time.Second)
	s.stall(true, 1, 2)
	s.say(letter.Taken, 1, 2, 3)
	s.Wait(5 * time.Second)
	var c feed.Cursor
	for all := 0; all < 6; {
		list, err := s.o.Outcomes(&c, &feed.Names{}, 3)
		if all += len(list); err != nil || len(list) == 0 || len(list) > 3 || all > 6 {
			t.Fatalf("a page has %v, %v", list, err)
		}
	}
}

func TestAnOfferCountsItsOwnCopiesIfItsOutcomeComesFirst(t *testing.T) {
	s := newScript(t)
	s.Friends[2].Dark = true
	s.Wait(time.Minute)
	var accepted mail.Accepted
	s.o.Send(s.Now, s.Now, &mail.Offer{To: "far", Deadline: time.Hour}, func(a mail.Accepted, _ error) { accepted = a })
	m := s.o.queueOf("far").open.first
	s.Log.Flush(s.Now) // so the outcome is in a later batch
	s.o.Receive(s.Now, "far", &letter.Answer{Reports: []letter.Report{{Number: m.number, Verdict: letter.Taken}}})
	if s.Wait(time.Second); accepted.Copies != 3 {
		t.Errorf("%+v", accepted)
	}
}

func TestARestartKeepsTheTrickleOfASilentName(t *testing.T) {
	s := newScript(t)
	s.deaf = true
	offer := func() error {
		s.o.SlowestLink = 1000
		s.Wait(time.Second)
		_, err := s.o.accept(s.Now, s.Now, &mail.Offer{To: "far", Body: make([]byte, 1400), Deadline: time.Hour})
		return err
	}
	for range 400 {
		offer()
	}
	s.Now = time.Second // as a new process counts
	s.restart()
	if err := offer(); err != nil {
		t.Error(err)
	}
}

func TestAFailureIsShownOnTimeAfterARestart(t *testing.T) {
	knownissue.Expect(t, "A message's state can be unavailable after a crash")
	s := newScript(t)
	s.offer(1, 1, time.Second)
	s.Wait(time.Second / 2)
	s.stall(true, 0, 1, 2)
	s.say(letter.Refused, 1)
	s.Boot(s.Own.Memory, disk.Origin{})
	if outcome, err := s.state(1); err != nil || outcome.State != mail.Failed {
		t.Errorf("3 s after the start: %+v, %v", outcome, err)
	}
}

// The friends hold 100 letters, and take no verdict for a long time. Meanwhile the log is trimmed, and the node restarts.
func TestNotedAndWithheldVerdictsOutlastTrimsAndARestart(t *testing.T) {
	s := newScript(t)
	s.offer(100, 2000, time.Hour)
	s.Wait(time.Second)
	for _, f := range s.Friends {
		f.Dark = true
	}
	s.takeAll()
	s.Wait(time.Minute)
	s.offer(10, 20_000, time.Second) // their bodies are soon waste
	head := s.Log.Head()
	s.Own.SetFree(0)
	if s.Wait(time.Minute); !head.Less(s.o.settlement.noted[0].home.Batch.Key()) {
		t.Fatal("no trim")
	}
	s.Own.SetFree(1 << 30)
	all := func(want mail.State) {
		t.Helper()
		for n := 1; n <= 100; n++ {
			if outcome, err := s.state(n); err != nil || outcome.State != want {
				t.Fatalf("letter %d: %+v, %v", n, outcome, err)
			}
		}
	}
	s.restart()
	s.Wait(time.Minute)
	all(mail.Pending)
	s.deaf = true
	for _, f := range s.Friends {
		f.Dark = false
	}
	s.Wait(2 * time.Minute)
	all(mail.Delivered)
}

func (s *script) leaveOnlyMarks() {
	for _, f := range s.Friends {
		f.SetFree(8<<10 - disk.FullReserve/2)
		f.Restart()
	}
}

func (s *script) loseDisk() { s.Boot(&disk.Memory{}, disk.Origin{Suspect: "its store is missing"}) }

// The power fails at each moment of a burst of verdicts in turn, and the friends come back full. The node then loses its disk.
func TestNoFinalStateIsTakenBackWheneverTheFriendsFill(t *testing.T) {
	for steps, more := 0, true; more; steps++ {
		s := newScript(t)
		s.offer(100, 10, time.Hour)
		s.Wait(time.Second)
		var a letter.Answer
		for n, number := range s.numbers[1:] {
			a.Reports = append(a.Reports, letter.Report{Number: number, Verdict: []letter.Verdict{letter.Taken, letter.Refused}[n%2]})
		}
		s.o.Receive(s.Now, "far", &a)
		for range steps {
			more = s.Step()
		}
		s.Blackout()
		s.leaveOnlyMarks()
		s.restart()
		s.Wait(time.Minute)
		states := func() (all []mail.Outcome) {
			for n := 1; n <= 100; n++ {
				outcome, err := s.state(n)
				if all = append(all, outcome); err != nil {
					t.Fatal(steps, n, err)
				}
			}
			return all
		}
		before := states()
		s.loseDisk()
		if after := states(); steps > 1 && before[0].State != mail.Delivered || !slices.Equal(before, after) {
			t.Fatalf("after %d steps, %v became\n%v", steps, before, after)
		}
	}
}
