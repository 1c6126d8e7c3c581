package outbox

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/post"
)

// healed has one letter wait for a route for 10 s, and then gives it a turn in 15 s.
func healed(t *testing.T, offer mail.Offer) *script {
	s := newScript(t)
	s.absent, offer.To = true, "far"
	m, err := s.o.accept(s.Now, s.Now, &offer)
	if err != nil {
		t.Fatal(err)
	}
	s.numbers = append(s.numbers, m.number)
	s.Wait(10 * time.Second)
	s.absent, s.turn = false, 15*time.Second
	s.o.Reachable(s.Now, "far", false)
	return s
}

func TestMailTakesItsTurnAfterAHealAsFarAsItCanAfford(t *testing.T) {
	const step = 100 * time.Millisecond
	short := make([]byte, 200)
	for name, c := range map[string]struct {
		offer mail.Offer
		wait  time.Duration
	}{
		"ordinary":   {mail.Offer{Body: short, Deadline: time.Hour}, 15 * time.Second},
		"urgent":     {mail.Offer{Body: short, Deadline: time.Hour, Urgent: true}, 0},
		"large":      {mail.Offer{Body: make([]byte, 60_000), Deadline: time.Hour}, post.BriefTurns},
		"nearly due": {mail.Offer{Body: short, Deadline: 18 * time.Second}, 4 * time.Second},
	} {
		s := healed(t, c.offer)
		began := s.Now
		for len(s.requests) == 0 && s.Now < began+time.Minute {
			s.Wait(step)
		}
		if waited := s.Now - began; (waited-c.wait).Abs() > step || len(s.drafts) > 0 {
			t.Errorf("%s: it left after %v and %d drafts, want %v and none", name, waited, len(s.drafts), c.wait)
		}
	}
}

func TestATurnLeavesTimeForTwoOfALongTimeout(t *testing.T) {
	s := healed(t, mail.Offer{Body: []byte("old"), Deadline: time.Hour})
	path, began := &s.o.lineup.unsettled[0].to.queue.path, s.Now
	path.Answered(9*time.Second, time.Second) // in a lag before the cut
	for len(s.requests) == 0 && s.Now < began+time.Minute {
		s.Wait(100 * time.Millisecond)
	}
	if third := s.Now - began + path.Backoff(1) + path.Backoff(2); third > 25*time.Second {
		t.Errorf("its third try would leave after %v", third)
	}
}

func TestANewLetterEndsTheWaitForATurn(t *testing.T) {
	s := healed(t, mail.Offer{Body: []byte("old"), Deadline: time.Hour})
	s.Wait(time.Second)
	s.sent("")
	s.offer(1, 10, time.Hour)
	s.Wait(10 * time.Millisecond)
	s.sent("1.0 after 0, 2.0 after 1")
}

func TestADraftIsTakenForLostWithItsQuestion(t *testing.T) {
	s := newDraftScript(t)
	s.Wait(time.Second)
	s.answerQuestions()
	s.sent("1.0 after 0, 1.1 after 0")
}

// accept is Send with no waiting.
func (o *Outbox) accept(now, offeredAt time.Duration, offer *mail.Offer) (*message, error) {
	tag := o.intake.tagOf(now, offer)
	if m, err := o.intake.judge(now, tag, offer); m != nil || err != nil {
		return m, err
	}
	return o.intake.write(now, &heldOffer{offer: *offer, offeredAt: offeredAt}, tag, nil), nil
}

func TestMailThatWaitedOutACutGivesWayUntilANewLetterComes(t *testing.T) {
	s := healed(t, mail.Offer{Body: []byte("old"), Deadline: time.Hour})
	s.turn, s.deaf = 0, true
	if s.Wait(10 * time.Millisecond); len(s.questions) != 1 || !s.hints.Old {
		t.Errorf("%d questions left, and the last body had %+v", len(s.questions), s.hints)
	}
	s.deaf, s.hints = false, post.Hints{}
	s.answerQuestions()
	if s.sent("1.0 after 0"); !s.hints.Old {
		t.Error("its body took the lane of fresh mail")
	}
	s.say(letter.Taken, 1)
	s.offer(1, 10, time.Hour)
	s.Wait(10 * time.Millisecond)
	if s.sent("2.0 after 1"); s.hints.Old {
		t.Error("a new letter took the backlog's lane")
	}
}

func TestALostQuestionAfterAnOutageIsSoonRepeated(t *testing.T) {
	s := newScript(t)
	s.deaf = true
	s.offer(1, 10, time.Hour)
	s.Wait(15 * time.Second)
	s.absent = true
	s.Wait(15 * time.Second)
	s.absent, s.questions = false, nil
	s.o.Reachable(s.Now, "far", false)
	if s.Wait(1500 * time.Millisecond); len(s.questions) < 2 {
		t.Errorf("%d questions left in 1.5 s", len(s.questions))
	}
}
