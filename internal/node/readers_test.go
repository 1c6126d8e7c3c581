package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

func (w *towns) addReader(name identity.Name) error {
	return w.finish(func(n *node.Node, now time.Duration, done func(error)) { readers.Of(n).Add(now, name, done) })
}

func (w *towns) removeReader(name identity.Name) error {
	return w.finish(func(n *node.Node, now time.Duration, done func(error)) { readers.Of(n).Remove(now, name, done) })
}

func (w *towns) ackAs(name identity.Name, cursor string) error {
	return w.finish(func(n *node.Node, now time.Duration, done func(error)) { readers.Of(n).Ack(now, name, cursor, done) })
}

// takes has a reader that keeps no cursor read one page, and acknowledge it.
func (w *towns) takes(name identity.Name, limit int) (labels []string, cursor string) {
	w.t.Helper()
	var messages []mail.Message
	w.within(resumption, "a page", func() bool {
		var err error
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			messages, cursor, err = readers.Of(n).Inbox(now, name, "", limit)
		})
		return err == nil
	})
	for _, m := range messages {
		labels = append(labels, string(bytes.TrimSpace(m.Body)))
	}
	if err := w.ackAs(name, cursor); err != nil {
		w.t.Fatal(err)
	}
	return labels, cursor
}

func (w *towns) takesJust(name identity.Name, want ...string) {
	w.t.Helper()
	if got, _ := w.takes(name, 1000); !slices.Equal(got, want) {
		w.t.Errorf("%s got %q, not %q", name, got, want)
	}
}

func (w *towns) readerStates() (states []readers.State) {
	w.Do("clinic", func(n *node.Node, now time.Duration) { states, _ = readers.Of(n).States(now) })
	return states
}

func (w *towns) keepsJust(want int) {
	w.t.Helper()
	if got := w.Node("clinic").Status().Mail.Unread; got != want {
		w.t.Fatalf("the inbox keeps %d, not %d", got, want)
	}
}

func TestEachReaderGetsEachMessageOnceThroughRestartsAndLostDisks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		w, random := twoTowns(t, seed, 1+int(seed%3), 100_000), rand.New(rand.NewPCG(seed, 1))
		names := []identity.Name{"archive", "pager", "webhook"}
		for _, name := range names {
			w.addReader(name)
		}
		var sent []string
		had, cursors := map[identity.Name][]string{}, map[identity.Name][]string{}
		for range 60 {
			name := names[random.IntN(len(names))]
			switch step := random.IntN(10); {
			case step < 3:
				more := labels("m", len(sent), len(sent)+random.IntN(4))
				w.become(resumption, "delivered", w.write(random.IntN(20_000), more...)...)
				sent = append(sent, more...)
			case step == 3:
				w.lose("clinic")
			case step == 4:
				w.lose("clinic", w.Wipe)
			case step == 5 && cursors[name] != nil: // a call that was held up
				w.ackAs(name, cursors[name][0])
			default:
				page, cursor := w.takes(name, 1+random.IntN(6))
				had[name], cursors[name] = append(had[name], page...), append(cursors[name], cursor)
			}
			w.keepsJust(len(sent) - min(len(had[names[0]]), len(had[names[1]]), len(had[names[2]])))
			for _, s := range w.readerStates() {
				if s.Messages != len(sent)-len(had[s.Name]) {
					t.Fatalf("%+v has had %d of %d", s, len(had[s.Name]), len(sent))
				}
			}
		}
		for _, name := range names {
			if rest, _ := w.takes(name, 1000); !slices.Equal(append(had[name], rest...), sent) {
				t.Errorf("%s got %q and %q", name, had[name], rest)
			}
		}
		w.keepsJust(0)
	}
}

func TestAProgramThatGivesNoNameNeitherLosesMailNorTakesIt(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.takesJust(readers.Default, "m1")
	w.addReader("pager")
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.takesJust("pager", "m2")
	w.become(resumption, "delivered", w.write(0, "m3")...)
	w.takesJust(readers.Default, "m2", "m3")
	w.takesJust(readers.Default)
	w.takesJust("pager", "m3")
	w.keepsJust(0)
}

func TestAStuckReaderIsNamedAndItsRemovalFreesAFullDisk(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 100_000)
	w.addReader("pager")
	w.addReader("typo")
	sent := labels("m", 1, 20)
	w.become(resumption, "delivered", w.write(50_000, sent...)...)
	w.SetDiskFull("clinic", true)
	w.leaveOnlyMarks("c1")
	had, _ := w.takes("pager", 1000)
	if w.Run(readers.StuckAfter); !w.Node("clinic").Status().Mail.DiskFull {
		t.Fatal("the disk is not full")
	}
	if s := w.readerStates(); len(s) != 2 || s[0].Stuck() || !s[1].Stuck() || s[1].Messages != len(had) {
		t.Errorf("the readers are %+v", s)
	}
	if err := w.removeReader("typo"); err != nil {
		t.Fatal(err)
	}
	w.keepsJust(0)
	if !slices.Equal(had, sent) {
		t.Errorf("the pager got %q", had)
	}
}

func TestReadersHaveALimitAndTheLastToGoLeavesTheMail(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	for i := range readers.Most + 1 {
		if err := w.addReader(identity.Name(fmt.Sprint("r", i))); errors.Is(err, readers.ErrNoRoom) != (i == readers.Most) {
			t.Errorf("reader %d got %v", i, err)
		}
	}
	if err := w.ackAs("r0", "nonsense"); !errors.Is(err, mail.ErrBadCursor) {
		t.Errorf("a bad cursor got %v", err)
	}
	for i := range readers.Most + 1 {
		if err := w.removeReader(identity.Name(fmt.Sprint("r", i))); errors.Is(err, readers.ErrNoSuchReader) != (i == readers.Most) {
			t.Errorf("removing reader %d got %v", i, err)
		}
	}
	w.takesJust(readers.Default, "m1")
}

func TestAReaderThatMovedOnBothBranchesOfAForkGetsNothingAgain(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 3, 100_000)
	w.addReader("pager")
	w.addReader("archive")
	w.become(resumption, "delivered", w.write(0, "m1", "m2", "m3")...)
	w.Kill("c3")
	w.Snapshot("clinic")
	w.takesJust("pager", "m1", "m2", "m3")
	w.each(w.Kill, "c1", "c2", "clinic")
	w.RollbackImage("clinic")
	w.each(w.Start, "c3", "clinic")
	w.opens("clinic")
	if got, _ := w.takes("pager", 1); !slices.Equal(got, []string{"m1"}) {
		t.Fatalf("on the image it got %q", got)
	}
	w.each(w.Start, "c1", "c2")
	w.Run(resumption)
	w.trims("clinic")
	w.lose("clinic", w.Wipe)
	w.become(resumption, "delivered", w.write(0, "m4")...)
	w.takesJust("pager", "m4")
	w.lose("clinic")
	w.takesJust("pager")
	w.takesJust("archive", "m1", "m2", "m3", "m4")
	if w.keepsJust(0); len(w.readerStates()) != 2 {
		t.Errorf("the readers are %+v", w.readerStates())
	}
}

func TestAReaderThatWasAddedAgainGetsNothingThatItAcknowledgedOnAnImage(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ addedAgain, restarts bool }{{true, false}, {true, true}, {false, false}} {
		w := twoTowns(t, 1, 3, 100_000)
		w.addReader("pager")
		w.addReader("archive")
		w.become(resumption, "delivered", w.write(0, "m1", "m2", "m3")...)
		w.Kill("c3")
		w.Snapshot("clinic")
		if w.removeReader("pager"); c.addedAgain {
			w.addReader("pager")
		}
		w.each(w.Kill, "c1", "c2", "clinic")
		w.RollbackImage("clinic")
		w.each(w.Start, "c3", "clinic")
		w.opens("clinic")
		if w.takes("pager", 2); c.restarts {
			w.lose("clinic")
		}
		w.each(w.Start, "c1", "c2")
		if w.Run(resumption); !c.addedAgain {
			if states := w.readerStates(); len(states) != 1 {
				t.Errorf("the readers are %+v", states)
			}
			continue
		}
		w.takesJust("pager", "m3")
		w.removeReader("pager")
		w.addReader("pager")
		w.lose("clinic")
		w.takesJust("pager", "m1", "m2", "m3")
	}
}
