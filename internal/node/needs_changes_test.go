package node_test

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func TestEachReaderGetsAPersonsReturnedMailOnce(t *testing.T) {
	t.Parallel()
	w, ana, both := twoTowns(t, 1, 1, 100_000), mail.Person{Name: "ana", Tray: 7}, []identity.Name{"one", "two"}
	w.adds(ana, nil)
	w.addReader("one")
	w.addReader("two")
	w.writesTo(ana, "h1")
	w.writesTo(ana, "h2")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	firstRun := func() (run uint64) {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, _, _ := n.Inbox(now, "", 1)
			run = messages[0].Place.Run
		})
		return run
	}
	ownRun := firstRun()
	w.takesJust("one", "m1")
	_, cursor := w.takes("two", 10)
	w.covered("clinic")
	w.Kill("c1")
	w.restart("clinic", w.Wipe)
	w.Run(resumption)
	w.GiveUp("clinic", "c1")
	w.opens("clinic")
	for _, name := range both {
		w.addReader(name)
		if err := w.ackAs(name, cursor); err != nil {
			t.Fatal(err)
		}
	}
	w.adds(mail.Person{Name: "ana", Tray: 8}, nil)
	w.Start("c1")
	if w.Run(2 * resumption); firstRun() == ownRun {
		t.Error("her mail turned up in a run that the owner's erasures may span")
	}
	for _, name := range both {
		for range 2 { // a look acknowledges nothing
			w.Do("clinic", func(n *node.Node, now time.Duration) { readers.Of(n).Inbox(now, name, "", 10) })
		}
		w.keepsJust(2)
		if got, _ := w.takes(name, 1); len(got) != 1 || got[0] != "h1" {
			t.Errorf("%s first got %q", name, got)
		}
		w.Kill("clinic")
		w.Start("clinic")
		w.takesJust(name, "h2")
		w.takesJust(name)
	}
	w.keepsJust(0)
}

func TestAPersonWhoAcknowledgedUnderFormat4StaysAReader(t *testing.T) {
	t.Parallel()
	w, ana := twoTowns(t, 1, 1, 100_000), mail.Person{Name: "ana", Tray: 7}
	w.adds(ana, nil)
	w.writesTo(ana, "h1")
	w.Run(time.Second)
	if err := w.finish(func(n *node.Node, now time.Duration, done func(error)) {
		messages, _, _ := n.Tray(ana.Tray).Inbox(now, "", 1)
		n.Free(now, []mail.Entry{messages[0].Entry}, done)
	}); err != nil {
		t.Fatal(err)
	}
	w.writesTo(ana, "h2")
	w.acksAll(ana.Tray, readers.Needs{}, "hook")
	w.Do("clinic", func(n *node.Node, _ time.Duration) {
		if n.Tray(ana.Tray).Empty() {
			t.Error("her mail was freed before she had it")
		}
	})
}

func TestAForwardThatOnlyNotifiedStartsOverWhenItTakesWholeMessages(t *testing.T) {
	t.Parallel()
	w, whole := twoTowns(t, 1, 1, 100_000), readers.Needs{Forwards: []readers.Forward{{Name: "phone"}}}
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.acksAll(mail.OwnTray, readers.Needs{Forwards: []readers.Forward{{Name: "phone", Notifies: true}}}, "phone")
	w.Do("clinic", func(n *node.Node, now time.Duration) {
		if messages, _, err := readers.Of(n).With(whole).Inbox(now, "phone", "", 10); len(messages) != 1 {
			t.Errorf("it got %v, %v", messages, err)
		}
	})
	w.keepsJust(1)
	w.acksAll(mail.OwnTray, whole, "phone")
	w.keepsJust(0)
}
