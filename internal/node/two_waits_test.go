package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
)

// Nothing is paused here. The requests that read the clinic's new clock wait in the same queue as the letters.
func TestAgesAreRightBehindAQueueThoughTheDestinationRestarts(t *testing.T) {
	long.Test(t)
	for seed, apart := range []time.Duration{0, 0, 300 * ms, -300 * ms, time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(apart), func(t *testing.T) {
			t.Parallel()
			links := []sim.Link{cable("near", "far", 25*ms, 250), cable("far", "clinic", 2*ms, 10_000), cable("far", "shop", 2*ms, 10_000)}
			var homes []identity.Name
			for i := range 16 + 2*seed {
				homes, links = append(homes, nth(i)), append(links, cable(nth(i), "near", 2*ms, 10_000))
			}
			net := settled(t, uint64(seed+1), links...)
			net.StepClock("clinic", apart)
			offered := map[*sim.Answer]time.Duration{}
			for second := range 40 {
				for _, home := range homes {
					if offered[net.Send(home, offer("clinic", 400))] = net.Now(); second == 2 {
						net.Send(home, offer("shop", 60_000))
					}
				}
				switch second {
				case 15:
					net.CutPower("clinic")
				case 17:
					net.Start("clinic")
				}
				net.Run(time.Second)
			}
			net.Run(2 * time.Minute)
			accepted := map[string]time.Duration{}
			for answer, at := range offered {
				accepted[answer.ID] = at
			}
			var worst time.Duration
			for _, m := range net.Inbox("clinic") {
				worst = max(worst, (m.At - accepted[m.ID] - m.Age).Abs())
			}
			if worst > 500*ms || len(net.Inbox("clinic")) < len(offered)/3 {
				t.Errorf("of %d ages one is wrong by %s", len(net.Inbox("clinic")), worst)
			}
		})
	}
}

func TestAnAgeCountsTwoWaitsIfTheTimesOfDayAgreeOrDifferAsBefore(t *testing.T) {
	t.Parallel()
	for apart, meanwhile := range map[time.Duration]func(*towns){
		0:               func(w *towns) { w.lose("home") },
		time.Hour:       func(w *towns) { w.lose("clinic") },
		2 * time.Second: func(w *towns) { w.StepClock("clinic", -2*time.Second) },
	} {
		for after := time.Duration(0); after < 20*ms; after += 2 * ms {
			w := twoTowns(t, 1, 1, 10_000)
			w.StepClock("clinic", apart)
			w.become(resumption, "delivered", w.write(0, "m1")...)
			meanwhile(w)
			w.Run(5 * time.Minute)
			w.wantAge(2, w.heldUpAfter(func() { w.Send("home", labelled("clinic", "late", 0)); w.Run(after) }))
		}
	}
}

// answerHeldUp pauses home for 5 s at several moments of a letter's question, and sends another letter a second later.
// It returns the most by which the age of each is wrong.
func answerHeldUp(t *testing.T, before func(*towns)) (held, next time.Duration) {
	for after := time.Duration(0); after < 40*ms; after += 4 * ms {
		w := twoTowns(t, 1, 1, 10_000)
		w.IgnoreInbox("clinic", false)
		before(w)
		w.Run(2 * time.Minute)
		first, had := w.Now(), len(w.Inbox("clinic"))
		w.Send("home", offer("clinic", 1))
		w.Run(after)
		w.Pause("home")
		w.Run(5 * time.Second)
		w.Resume("home")
		w.Run(time.Second)
		second := w.Now()
		w.Send("home", offer("clinic", 1))
		w.Run(resumption)
		got := w.Inbox("clinic")[had:]
		held, next = max(held, (got[0].At-first-got[0].Age).Abs()), max(next, (got[1].At-second-got[1].Age).Abs())
	}
	return held.Round(time.Second), next.Round(time.Second)
}

func TestAWrongClockAgesNoMailAfterAQuickAnswer(t *testing.T) {
	t.Parallel()
	set := func(w *towns) { w.StepClock("clinic", 3*time.Second) }
	setBack := func(w *towns) { w.StepClock("home", -3*time.Second) }
	write := func(w *towns) { w.become(resumption, "delivered", w.write(0, "m1")...) }
	restart := func(w *towns) { w.lose("clinic") }
	for name, steps := range map[string][]func(*towns){
		"set before":            {set, write},
		"set since":             {write, set},
		"the sender's is set":   {write, setBack},
		"wrong after a restart": {set, write, restart},
	} {
		held, next := answerHeldUp(t, func(w *towns) {
			for _, step := range steps {
				step(w)
			}
		})
		if held != 0 || next != 0 {
			t.Errorf("%s: the ages are wrong by %s and %s", name, held, next)
		}
	}
}

// The ends cannot tell this from the next test's other history, but the links between them could.
func TestAWrongClockAgesNoFirstLetter(t *testing.T) {
	knownissue.Expect(t, "A first letter's age can be wrong if a clock is, though the links could have timed it")
	if held, _ := answerHeldUp(t, func(w *towns) { w.StepClock("clinic", 3*time.Second) }); held != 0 {
		t.Errorf("its age is wrong by %s", held)
	}
}

// To both ends this looks like a question and a letter that each wait 3 s, between clocks that agree.
func TestLimitUnmeasuredTimeAnAnswerThatIsHeldUpLetsAWrongClockCount(t *testing.T) {
	t.Parallel()
	for ahead, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, 7 * time.Second: 0, -3 * time.Second: 0} {
		if held, next := answerHeldUp(t, func(w *towns) { w.StepClock("clinic", ahead) }); held != want || next != 0 {
			t.Errorf("with the clinic's clock %s ahead the ages are wrong by %s and %s", ahead, held, next)
		}
	}
}
