package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/node"
)

// strangers are home and the clinic, at the ends of a line on which the first letter needs a look-up.
func strangers(t *testing.T, unasked bool) *towns {
	links := []sim.Link{cable("home", "n0", ms, 10_000), cable("n5", "clinic", ms, 10_000)}
	for i := range 5 {
		links = append(links, cable(nth(i), nth(i+1), 3*ms, 10_000))
	}
	net, err := sim.New(links, sim.Options{Seed: 1, Workers: 1, Unasked: unasked})
	if err != nil {
		t.Fatal(err)
	}
	net.Settle(sim.SettleLimit)
	net.Run(resumption)
	net.IgnoreInbox("clinic", true)
	return &towns{Network: net, t: t}
}

// The pause meets the look-up and its rider, the question, the draft, the answer or the letter.
func TestAnAgeCountsOneWaitAtAnyMoment(t *testing.T) {
	long.Test(t)
	for _, unasked := range []bool{false, true} {
		for _, paused := range [][]string{{"home"}, {"n3"}, {"clinic"}, {"home", "n3"}, {"home", "clinic"}} {
			for after := time.Duration(0); after < 100*ms; after += 5 * ms {
				t.Run(fmt.Sprint(unasked, paused, after), func(t *testing.T) {
					t.Parallel()
					w := strangers(t, unasked)
					accepted := w.Now()
					w.Send("home", offer("clinic", 1000))
					w.Run(after)
					w.each(w.Pause, paused...)
					w.Run(3 * time.Second)
					w.each(w.Resume, paused...)
					w.wantAge(1, accepted)
				})
			}
		}
	}
}

func TestAnUnaskedLetterCrossesAgainOnlyIfTheTimesOfDayDiffer(t *testing.T) {
	t.Parallel()
	for step, copies := range map[time.Duration]uint64{0: 1, 300 * ms: 1, -300 * ms: 1, time.Second: 2, -time.Hour: 2} {
		w := strangers(t, true)
		w.StepClock("home", step)
		accepted := w.Now()
		w.become(time.Second, "delivered", w.write(0, "m1")...)
		if w.wantAge(1, accepted); w.Node("home").Status().Mail.PieceCopies != copies {
			t.Errorf("with a clock %s ahead it went %d times", step, w.Node("home").Status().Mail.PieceCopies)
		}
	}
}

func TestAClockThatIsAheadByAnUnaskedLettersWaitDoesNotHideIt(t *testing.T) {
	t.Parallel()
	for _, wait := range []time.Duration{0, 3 * time.Second} {
		w := strangers(t, true)
		w.StepClock("home", wait)
		w.Send("home", offer("clinic", 1))
		w.untilItLeaves()
		w.each(w.Pause, "home", "n3")
		w.Run(wait)
		w.each(w.Resume, "home", "n3")
		w.Run(time.Minute)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if messages, _, err := n.Inbox(now, "", 2); len(messages) != 1 || messages[0].Age.Round(time.Second) != time.Minute+wait {
				t.Errorf("after a wait of %s: %+v, %v", wait, messages, err)
			}
		})
	}
}

func TestAWrongTimeOfDayCostsALargeUnaskedLetterLittle(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, 5000, 20_000, 65_000} {
		w := strangers(t, true)
		w.StepClock("home", time.Hour)
		w.become(time.Second, "delivered", w.write(size, "m1", "m2", "m3")...)
	}
}
