package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/lab/sim"
)

// cannotWrite leaves home with letters that wait for the clinic, and a disk that fails every write.
func (w *towns) cannotWrite() (ids []string) {
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Kill("clinic")
	ids = w.write(700, labels("m", 2, 40)...)
	w.Run(5 * time.Second)
	w.SetDiskFailing("home", true)
	return ids
}

func (w *towns) loseClinicsTown(friends int) {
	all := append(labels("c", 1, friends), "clinic")
	w.each(w.Kill, all[:friends]...)
	w.each(w.Wipe, all...)
	w.each(w.Start, all...)
}

func TestANodeThatCanWriteNothingSendsItsWaitingMailOnlyOnceItIsMended(t *testing.T) {
	for name, mend := range map[string]func(*towns){
		"it restarts":    func(w *towns) { w.restart("home") },
		"its disk goes":  func(w *towns) { w.restart("home", w.Wipe) },
		"it runs on":     func(*towns) {},
		"one friend off": func(w *towns) { w.Kill("h1"); w.restart("home") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := twoTowns(t, 1, 2, 10_000)
			ids := w.cannotWrite()
			w.Start("clinic")
			w.Run(20 * time.Minute)
			w.reads(resumption, "m1")
			w.SetDiskFailing("home", false)
			mend(w)
			w.become(resumption, "delivered", ids...)
			w.reads(resumption, labels("m", 1, 40)...)
		})
	}
}

func TestMailThatWasLeavingAsItsDiskFailedArrivesOnce(t *testing.T) {
	for name, meanwhile := range map[string]func(*towns){
		"nothing else happens":     func(*towns) {},
		"it restarts":              func(w *towns) { w.restart("home") },
		"its destination restarts": func(w *towns) { w.restart("clinic") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := twoTowns(t, 1, 2, 10_000)
			w.Kill("clinic")
			ids := w.write(20_000, labels("m", 1, 100)...)
			w.Start("clinic")
			w.within(resumption, "some to arrive", func() bool { return w.unread() >= 20 })
			w.SetDiskFailing("home", true)
			w.Run(resumption)
			meanwhile(w)
			w.Run(resumption)
			w.SetDiskFailing("home", false)
			w.become(resumption, "delivered", ids...)
			w.reads(resumption, labels("m", 1, 100)...)
		})
	}
}

func TestMailThatStayedAtANodeThatCouldWriteNothingIsNotUnknown(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	ids := w.cannotWrite()
	w.Send("home", labelled("h1", "finds it out", 0))
	w.Run(resumption)
	w.SetDiskFailing("home", false)
	w.restart("home")
	w.loseClinicsTown(2)
	w.become(resumption, "delivered", ids...)
}

func TestMailOfANodeThatCouldWriteNothingArrivesOnceWhicheverFriendIsOn(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.cannotWrite()
	w.Kill("h2")
	w.Start("clinic")
	r := &reader{towns: w}
	w.Run(2 * resumption)
	r.had, _ = r.page(&r.cursor)
	w.each(w.Kill, "clinic", "home", "h1")
	w.SetDiskFailing("home", false)
	w.loseClinicsTown(2)
	w.each(w.Start, "h2", "home")
	w.Run(2 * resumption)
	r.gets(labels("m", 1, 40)...)
}

func TestMailOfANodeThatCouldWriteNothingArrivesOnceThroughARestart(t *testing.T) {
	t.Parallel()
	for _, mended := range []bool{false, true} {
		w := twoTowns(t, 1, 2, 10_000)
		w.cannotWrite()
		w.Kill("h2")
		w.Start("clinic")
		w.Run(resumption)
		w.SetDiskFailing("home", !mended)
		w.restart("home")
		r := &reader{towns: w}
		w.Run(resumption)
		if r.had, _ = r.page(&r.cursor); mended && len(r.had) != 40 {
			t.Fatalf("%d letters have come from a mended disk", len(r.had))
		}
		w.each(w.Kill, "clinic", "home", "h1")
		w.SetDiskFailing("home", false)
		w.loseClinicsTown(2)
		w.each(w.Start, "h2", "home")
		w.Run(2 * resumption)
		r.gets(labels("m", 1, 40)...)
	}
}

func TestANodeThatCanWriteNothingSendsToManyNamesOnceItIsMended(t *testing.T) {
	t.Parallel()
	homes := numbered("a-home-with-a-long-name", 50)
	links := []sim.Link{cable("clinic", "hub", ms, 10_000)}
	for _, home := range homes {
		links = append(links, cable("hub", home, ms, 10_000))
	}
	net := settled(t, 1, links...)
	for _, home := range homes {
		net.Kill(home)
		net.Send("clinic", labelled(home, "waits", 0))
	}
	net.Run(time.Second)
	net.SetDiskFailing("clinic", true)
	for _, home := range homes {
		net.Start(home)
	}
	net.Run(2 * resumption)
	net.SetDiskFailing("clinic", false)
	net.Run(resumption)
	for _, home := range homes {
		if len(net.Inbox(home)) != 1 {
			t.Fatalf("%s has no mail", home)
		}
	}
}
