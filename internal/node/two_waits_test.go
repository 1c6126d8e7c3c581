package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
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

func TestAnAgeCountsTwoWaitsIfTheTimesOfDayAgree(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 20*ms; after += 2 * ms {
		w := twoTowns(t, 1, 1, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Run(5 * time.Minute)
		w.wantAge(2, w.heldUpAfter(func() { w.Send("home", labelled("clinic", "late", 0)); w.Run(after) }))
	}
}

// To both ends this looks like a question and a letter that each wait 3 s, between clocks that agree.
func TestLimitUnmeasuredTimeAnAnswerThatIsHeldUpLetsAWrongClockCount(t *testing.T) {
	t.Parallel()
	for ahead, want := range map[time.Duration]time.Duration{3 * time.Second: 3 * time.Second, 7 * time.Second: 0, -3 * time.Second: 0} {
		var most time.Duration
		for after := time.Duration(0); after < 20*ms; after += 4 * ms {
			w := twoTowns(t, 1, 1, 10_000)
			w.IgnoreInbox("clinic", false)
			w.StepClock("clinic", ahead)
			w.become(resumption, "delivered", w.write(0, "m1")...)
			w.Run(2 * time.Minute)
			accepted := w.Now()
			w.Send("home", offer("clinic", 1))
			w.Run(after)
			w.Pause("home")
			w.Run(5 * time.Second)
			w.Resume("home")
			w.Run(resumption)
			m := w.Inbox("clinic")[1]
			most = max(most, (m.At - accepted - m.Age).Abs())
		}
		if most.Round(time.Second) != want {
			t.Errorf("with the clinic's clock %s ahead an age is wrong by %s", ahead, most)
		}
	}
}
