package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// isRated checks that an age has that accuracy, and that this is true of it.
func (w *towns) isRated(what string, age time.Duration, got, want wire.Accuracy, accepted time.Duration) {
	w.t.Helper()
	truly := w.Now() - accepted
	over, slack := age-truly, time.Second+truly/20
	if got != want || over > slack && got != wire.Estimated || over < -slack && got == wire.Exact {
		w.t.Errorf("%s: an age of %s is given as %s and %q, want %q", what, truly, age, got, want)
	}
}

func (w *towns) clinicsMail() (messages []mail.Message) {
	w.t.Helper()
	w.within(resumption, "the clinic's mail", func() bool {
		w.Do("clinic", func(n *node.Node, now time.Duration) { messages, _, _ = n.Inbox(now, "", 1000) })
		return len(messages) > 0
	})
	return messages
}

func TestNoAgeIsInDoubtInPlainUse(t *testing.T) {
	t.Parallel()
	for seed, kbitPerS := range []float64{10_000, 1000, 256} {
		w := twoTowns(t, uint64(seed), 2, kbitPerS)
		for i, size := range []int{0, 700, 759, 760, 761, 1520, 20_000, 0, mail.MaxBody} {
			w.write(size, fmt.Sprint("m", i))
			w.Run(time.Duration(i*i) * 3 * time.Second)
		}
		w.try("clinic", labelled("clinic", "own", 0))
		w.Run(resumption)
		messages := w.clinicsMail()
		for _, m := range messages {
			if m.AgeIs != wire.Exact || len(messages) != 10 {
				t.Errorf("at %g kbit/s, of %d letters one of %d bytes is %q", kbitPerS, len(messages), len(m.Body), m.AgeIs)
			}
		}
	}
}

func TestAnAgeAcrossARestartSaysWhatItRestsOn(t *testing.T) {
	t.Parallel()
	const noDate = -40 * 365 * 24 * time.Hour
	for _, c := range []struct {
		name           string
		before, during time.Duration // steps of the time of day
		witnessed      bool
		want           wire.Accuracy
	}{
		{"a friend stayed on", 0, 0, true, wire.Exact},
		{"a friend corrects a jump", 0, time.Hour, true, wire.Exact},
		{"a friend makes up for no date", noDate, 0, true, wire.Exact},
		{"only the date", 0, 0, false, wire.Estimated},
		{"only a wrong date", 0, time.Hour, false, wire.Estimated},
		{"nothing", noDate, 0, false, wire.AtLeast},
	} {
		for _, ends := range [][3]identity.Name{{"home", "h1", "clinic"}, {"clinic", "c1"}} {
			end, friend, away := ends[0], ends[1], ends[2]
			w, what := twoTowns(t, 1, 1, 10_000), fmt.Sprint(c.name, " at ", end)
			w.StepClock(end, c.before)
			if away != "" {
				w.Pause(away)
			}
			accepted := w.Now()
			w.write(0, "m1")
			w.Run(time.Minute)
			w.Kill(end)
			w.StepClock(end, c.during)
			if w.Run(10 * time.Minute); !c.witnessed {
				w.restart(friend)
			}
			w.Start(end)
			if w.opens(end); away != "" {
				w.Run(resumption)
				w.Do(end, func(n *node.Node, now time.Duration) {
					list, _, err := n.Outbox(now, "", 1)
					if len(list) != 1 {
						t.Fatal(what, list, err)
					}
					w.isRated(what+", in the outbox", list[0].Age, list[0].AgeIs, c.want, accepted)
					w.isRated(what+", in the status", n.Status().Mail.Oldest, n.Status().Mail.OldestIs, c.want, accepted)
				})
				w.Resume(away)
			}
			w.Run(resumption)
			m := w.clinicsMail()[0]
			w.isRated(what, m.Age, m.AgeIs, c.want, accepted)
		}
	}
}

// A new session of the link knows only its round trip, and takes half of that for each way.
func TestAnAgeIsAnEstimateAcrossALinkThatIsSecondsSlowerOneWay(t *testing.T) {
	t.Parallel()
	for _, slow := range [][2]identity.Name{{"clinic", "c1"}, {"c1", "clinic"}} {
		w := twoTowns(t, 1, 1, 10_000)
		w.ChangeOneWay(slow[0], slow[1], func(c *radio.Conditions) { c.Delay = 4600 * ms })
		w.restart("clinic")
		w.Run(2 * resumption)
		accepted := w.Now()
		w.write(0, "m1")
		w.Run(2 * resumption)
		m := w.clinicsMail()[0]
		w.isRated(fmt.Sprint(slow), m.Age, m.AgeIs, wire.Estimated, accepted)
	}
}
