package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/node"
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

func TestAnAgeCountsTwoWaitsWhateverTheTimesOfDay(t *testing.T) {
	t.Parallel()
	for apart, meanwhile := range map[time.Duration]func(*towns){
		0:               func(w *towns) { w.lose("home") },
		-time.Hour:      func(w *towns) { w.lose("home") },
		2 * time.Hour:   func(w *towns) { w.lose("home") },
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

func TestAFirstLettersAgeCountsTwoWaitsThoughAClockIsWrong(t *testing.T) {
	t.Parallel()
	const slack = 200 * ms
	for after := time.Duration(0); after < 20*ms; after += 2 * ms { // only some of these catch the first question
		w := twoTowns(t, 1, 1, 10_000)
		w.StepClock("clinic", time.Hour)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.lose("home") // and with it what that answer had shown
		w.Run(5 * time.Minute)
		accepted := w.heldUpAfter(func() { w.Send("home", labelled("clinic", "late", 0)); w.Run(after) })
		w.Run(resumption)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, _, err := n.Inbox(now, "", 3)
			if len(messages) != 2 {
				t.Fatal(messages, err)
			}
			short := w.Now() - accepted - messages[1].Age
			if short.Abs() > slack {
				t.Errorf("its age is short by %s", short)
			}
		})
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

func TestAWrongClockAgesNoFirstLetter(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{3 * time.Second, 7 * time.Second, -3 * time.Second} {
		if held, next := answerHeldUp(t, func(w *towns) { w.StepClock("clinic", ahead) }); held != 0 || next != 0 {
			t.Errorf("with the clinic's clock %s ahead the ages are wrong by %s and %s", ahead, held, next)
		}
	}
}

// ways are how long a link takes towards the clinic, and back.
type ways [2]time.Duration

// firstAgeAcross returns how much too high a first letter's age is, once its middle link has had each of those for a while.
func firstAgeAcross(t *testing.T, stages ...ways) time.Duration {
	net, err := sim.New([]sim.Link{cable("home", "near", ms, 10_000), cable("near", "far", ms, 10_000), cable("far", "clinic", ms, 10_000)}, sim.Options{Seed: 1, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	net.StepClock("clinic", 2*time.Second)
	for _, stage := range stages {
		net.ChangeOneWay("near", "far", func(c *radio.Conditions) { c.Delay = stage[0] })
		net.ChangeOneWay("far", "near", func(c *radio.Conditions) { c.Delay = stage[1] })
		net.Run(time.Minute)
	}
	accepted := net.Now()
	net.Send("home", offer("clinic", 1))
	net.Run(resumption)
	m := net.Inbox("clinic")[0]
	return (m.Age - (m.At - accepted)).Round(250 * ms)
}

func TestAnAgeCountsAWaitInsideAWire(t *testing.T) {
	t.Parallel()
	const s = time.Second
	for _, stages := range [][]ways{{{ms, ms}, {ms, 3 * s}}, {{ms, ms}, {3 * s, ms}}, {{2 * s, 2 * s}}, {{3 * s, ms}, {ms, ms}, {3 * s, ms}}} {
		if wrong := firstAgeAcross(t, stages...); wrong != 0 {
			t.Errorf("after ways of %s it is wrong by %s", stages, wrong)
		}
	}
}

// To every node these look like equal ways, with the clocks beyond the link 1.5 s apart.
func TestLimitUnmeasuredTimeALinksQuickestRoundTripIsTakenToHaveEqualHalves(t *testing.T) {
	t.Parallel()
	if low, high := firstAgeAcross(t, ways{3 * time.Second, ms}), firstAgeAcross(t, ways{ms, 3 * time.Second}); low != -1500*ms || high != 1500*ms {
		t.Errorf("the ages are wrong by %s and %s", low, high)
	}
}

func TestAnAgeOutlastsManyRestarts(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	accepted := w.Now()
	w.become(resumption, "delivered", w.write(0, "m1")...)
	for range 50 {
		w.lose("clinic")
		w.try("clinic", labelled("home", "so that this boot writes", 0))
		w.Run(1234567 * time.Microsecond)
	}
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		messages, _, _ := n.Inbox(now, "", 1)
		if short := w.Now() - accepted - messages[0].Age; short < 0 || short > 100*ms {
			t.Errorf("its age is short by %s", short)
		}
	})
}
