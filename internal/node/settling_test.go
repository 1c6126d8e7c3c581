package node_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/radio"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

func (w *towns) unsettled() int {
	s := w.Node("home").Status().Mail
	return s.Pending + s.Unconfirmed
}

func TestABacklogOfShortLettersTakesTheTimeOfItsBytes(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const count = 60_000
	links := []sim.Link{cable("home", "h1", ms, 1_000_000), cable("h1", "clinic", ms, 1_000_000), cable("clinic", "c1", 100*ms, 1_000_000)}
	for i := range links { // so that the clinic grants no share, while its copies take a while
		links[i].UnknownRate = true
	}
	w := &towns{Network: settled(t, 1, links...), t: t}
	w.Kill("clinic")
	w.flood(count, func(i int) mail.Offer { return labelled("clinic", fmt.Sprint(i), 0) })
	w.Start("clinic")
	w.within(resumption, "the backlog", func() bool { return w.unsettled() == 0 })
	if s := w.Node("home").Status().Mail; s.PieceCopies > count*11/10 {
		t.Errorf("%d copies were sent", s.PieceCopies)
	}
}

func TestALargeLetterGoesOnWhereItWas(t *testing.T) {
	for name, between := range map[string]func(w *towns){
		"after each cut":     func(*towns) {},
		"after each restart": func(w *towns) { w.restart("home") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := &towns{Network: settled(t, 1, cable("home", "h1", ms, 10_000), cable("h1", "c1", 20*ms, 10), cable("c1", "clinic", ms, 10_000)), t: t}
			w.IgnoreInbox("clinic", true)
			w.become(resumption, "delivered", w.write(0, "m1")...)
			w.write(60_000, "large")
			w.write(0, "short")
			for range 3 {
				w.Restore("h1", "c1")
				w.Run(40 * time.Second)
				w.Cut("h1", "c1")
				between(w)
				w.Run(5 * time.Minute)
			}
			w.reads(time.Second, "m1", "large", "short")
		})
	}
}

// stop has that many letters run out while the clinic is off. It comes back with one friend dark.
func (w *towns) stop(count int) {
	w.each(w.Kill, "clinic", "c3")
	w.flood(count, func(int) mail.Offer { return mail.Offer{To: "clinic", Deadline: time.Second} })
	w.Run(2 * time.Second)
	w.Start("clinic")
}

func TestAStoppedLetterKeepsNothingAtItsDestination(t *testing.T) {
	long.Test(t)
	t.Parallel()
	w := twoTowns(t, 1, 3, 1_000_000)
	w.IgnoreInbox("clinic", false)
	w.stop(1)
	w.flood(20_000, func(i int) mail.Offer { return labelled("clinic", fmt.Sprint(i), 0) })
	w.within(resumption, "the later letters", func() bool { return w.unsettled() == 1 })
	w.Run(resumption)
	if used := w.Disk("clinic").Room().Used; used > 200<<10 {
		t.Errorf("the clinic still stores %d bytes", used)
	}
	w.restart("home")
	w.restart("clinic")
	w.Run(resumption)
	if w.unsettled() != 1 {
		t.Fatal("it was settled with a friend dark")
	}
	w.Start("c3")
	w.within(resumption, "the letter to settle", func() bool { return w.unsettled() == 0 })
	w.Run(time.Second)
	if last := w.Outcomes("home")[len(w.Outcomes("home"))-1]; last.Reason != mail.Expired {
		t.Errorf("%+v", last)
	}
}

func TestStoppedLettersSettleAtTheLinksRate(t *testing.T) {
	long.Test(t)
	onSeeds(t, func(w *towns, friends int) {
		w.stop(3000)
		w.apart(friends, func(a, b identity.Name) { w.Change(a, b, func(c *radio.Conditions) { c.Delay = 300 * ms }) })
		w.become(resumption, "delivered", w.write(0, "later")...)
		w.Run(5 * time.Minute)
		w.Start("c3")
		w.within(resumption, "all to settle", func() bool { return w.unsettled() == 0 })
	})
}
