package node_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
	"harborline.example/voltmesh/internal/node"
)

// knownOnlyToC1 makes a change while c2 is off. The clinic then loses its disk, and gives up c1.
func knownOnlyToC1(t *testing.T, change func(*towns)) *towns {
	w := twoTowns(t, 1, 2, 100_000)
	w.become(resumption, "delivered", w.write(0, "m0")...)
	w.Kill("c2")
	change(w)
	w.Kill("c1")
	w.restart("clinic", w.Wipe)
	w.Start("c2")
	w.Run(resumption)
	if err := w.GiveUp("clinic", "c1"); err != nil {
		t.Fatal(err)
	}
	w.opens("clinic")
	return w
}

// afterC1IsBack looks twice: the second time, after a trim and a further lost disk.
func (w *towns) afterC1IsBack(look func()) {
	w.lose("clinic")
	w.Start("c1")
	for range 2 {
		w.Run(2 * time.Minute)
		look()
		w.trims("clinic")
		w.lose("clinic", w.Wipe)
	}
}

func TestRemovingAReaderThatOnlyAGivenUpFriendKnowsKeepsItAway(t *testing.T) {
	t.Parallel()
	w := knownOnlyToC1(t, func(w *towns) { w.addReader("gone"); w.addReader("stays") })
	if err := w.removeReader("gone"); !errors.Is(err, readers.ErrNoSuchReader) {
		t.Fatal(err)
	}
	w.afterC1IsBack(func() {
		if states := w.readerStates(); len(states) != 1 || states[0].Name != "stays" {
			t.Errorf("the readers are %+v", states)
		}
	})
}

func TestRemovingAPersonWhomOnlyAGivenUpFriendKnowsKeepsHerAway(t *testing.T) {
	t.Parallel()
	ana, bo, cy := mail.Person{Name: "ana", Tray: 0xab}, mail.Person{Name: "bo", Tray: 0xac}, mail.Person{Name: "cy", Tray: 0xad}
	w := knownOnlyToC1(t, func(w *towns) {
		for _, p := range []mail.Person{ana, bo} {
			w.adds(p, nil)
			w.become(resumption, "delivered", w.accept(forPerson(p.Name, "to "+p.Name, 0)).ID)
		}
	})
	for _, name := range []string{ana.Name, cy.Name} {
		err := w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.RemoveAbsent(now, name, done) })
		if !errors.Is(err, mail.ErrNoSuchPerson) {
			t.Fatal(err)
		}
	}
	w.adds(cy, nil) // after the removal of her name
	w.afterC1IsBack(func() {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			all, err := n.People().All(now)
			if len(all) != 2 || all[0] != bo || all[1] != cy || !n.Tray(ana.Tray).Empty() || n.Tray(bo.Tray).Empty() {
				t.Errorf("it lists %v, and ana has no mail: %v; %v", all, n.Tray(ana.Tray).Empty(), err)
			}
		})
	})
}

func TestRemovingAnAbsentPersonHoldsThoughHerNameIsGivenAgain(t *testing.T) {
	t.Parallel()
	first, second := mail.Person{Name: "ana", Tray: 0xab}, mail.Person{Name: "ana", Tray: 0xac}
	w := knownOnlyToC1(t, func(w *towns) {
		w.adds(first, nil)
		w.become(resumption, "delivered", w.accept(forPerson("ana", "to ana", 0)).ID)
	})
	err := w.changesPeople(func(all mailbox.People, now time.Duration, done func(error)) { all.RemoveAbsent(now, "ana", done) })
	if !errors.Is(err, mail.ErrNoSuchPerson) {
		t.Fatal(err)
	}
	w.adds(second, nil)
	w.afterC1IsBack(func() {
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			if all, err := n.People().All(now); len(all) != 1 || all[0] != second || !n.Tray(first.Tray).Empty() {
				t.Errorf("it lists %v, and the first ana has no mail: %v; %v", all, n.Tray(first.Tray).Empty(), err)
			}
		})
	})
}
