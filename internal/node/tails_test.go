package node_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/sim"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/wire"
)

// These are about the rule that a catch-up rules only on what it saw.

func TestGivingUpAnOldFriendDoesNotVoidMailAtANewerOne(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c1")
	w.become(resumption, "delivered", w.write(0, "m1", "m2")...)
	w.Cut("clinic", "c2") // or it would call
	w.restart("clinic", w.Wipe, func(name identity.Name) { w.Forget(name, "c2") })
	giveUp := func() {
		w.Run(resumption)
		if err := w.GiveUp("clinic", "c1"); err != nil {
			t.Fatal(err)
		}
		w.opens("clinic")
	}
	giveUp()
	w.Remember("clinic")
	w.befriends("clinic")
	w.Restore("clinic", "c2")
	giveUp()
	w.reads(resumption, "m1", "m2")
}

func TestLettersOnADiskThatWasMountedLateAreSent(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	ids := w.write(0, "m1", "m2")
	w.Snapshot("home")
	w.Start("h1")
	w.lose("home", w.Wipe)
	ids = append(ids, w.write(0, "m3")...)
	w.lose("home", w.Rollback)
	w.Start("clinic")
	w.become(resumption, "delivered", ids...)
	w.reads(resumption, "m1", "m2", "m3")
}

func TestMailAcceptedOnAnImageFromBeforeACatchUpIsKept(t *testing.T) {
	t.Parallel()
	for restarts := range 3 {
		w := twoTowns(t, 1, 2, 10_000)
		w.IgnoreOutcomes("home")
		w.IgnoreInbox("home", true)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Snapshot("home")
		for range 10 {
			w.accept(labelled("h1", "on the lost branch", 0))
		}
		w.lose("home", w.Wipe)
		w.accept(labelled("home", "in the next term", 0))
		w.each(w.Kill, "h1", "h2")
		w.lose("home", w.RollbackImage)
		ids := w.write(0, "m2")
		ids = append(ids, w.accept(labelled("home", "to itself", 0)).ID)
		for range restarts {
			w.lose("home")
			ids = append(ids, w.accept(labelled("h2", "after a restart", 0)).ID)
		}
		w.each(w.Start, "h1", "h2")
		w.Run(resumption)
		w.become(resumption, "delivered", ids...)
		w.lose("home", w.Wipe)
		w.become(0, "delivered", ids...)
		w.IgnoreInbox("home", false)
		w.reads(resumption, "m1", "m2")
		if !slices.ContainsFunc(w.Inbox("home"), func(r sim.Received) bool { return bytes.Equal(r.Body, []byte("to itself")) }) {
			t.Error("its letter to itself is gone")
		}
	}
}

func TestMailAcceptedEachTimeThatAnImageIsPutBackIsKept(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.IgnoreInbox("home", true)
	w.become(resumption, "delivered", w.write(0, "m0")...)
	w.Snapshot("home")
	w.become(resumption, "delivered", w.write(0, "lost branch")...)
	var ids, notes []string
	delivered := []string{"m0", "lost branch"}
	for _, label := range labels("m", 1, 4) {
		w.Kill("h1")
		w.lose("home", w.RollbackImage)
		letter := w.write(0, label)[0]
		ids, notes = append(ids, w.accept(labelled("home", label, 0)).ID), append(notes, label)
		var cursor string
		if page, err := w.pageOf("home", &cursor); !slices.Equal(page, []string{label}) {
			t.Fatalf("on the image the reader had %q, %v", page, err)
		}
		w.Start("h1")
		w.Run(resumption)
		if state := w.state(letter); state == "delivered" {
			delivered = append(delivered, label)
		} else if state != "expired" { // as an earlier letter has a higher number
			t.Fatalf("%s is %s", label, state)
		}
		if page, err := w.pageOf("home", &cursor); !slices.Equal(page, recovered(notes[:len(notes)-1]...)) {
			t.Fatalf("after %s the reader went on with %q, %v", label, page, err)
		}
	}
	w.lose("home", w.Wipe)
	w.become(0, "delivered", ids...)
	if page, err := w.pageOf("home", new(string)); !slices.Equal(page, append(recovered(notes[:3]...), notes[3])) {
		t.Errorf("its inbox has %q, %v", page, err)
	}
	w.reads(resumption, delivered...)
}

func TestThreeBranchesThatComeToLightAtOnceHideNothingFromACursor(t *testing.T) {
	t.Parallel()
	for longest := range 3 {
		w := twoTowns(t, 1, 2, 10_000)
		w.IgnoreOutcomes("home")
		w.IgnoreInbox("home", true)
		w.Snapshot("home")
		var all []string
		var cursors [3]string
		for i, friend := range []identity.Name{"h1", "h2", ""} {
			w.each(w.Kill, "h1", "h2")
			if friend != "" {
				w.Start(friend)
			}
			w.lose("home", w.RollbackImage)
			for _, label := range labels(string(rune('a'+i)), 1, 2+3*int(wire.Bit(i == longest, 1))) {
				all = append(all, label)
				w.accept(labelled("home", label, 0))
			}
			w.pageOf("home", &cursors[i])
		}
		w.Kill("home")
		w.each(w.Start, "h1", "h2")
		w.lose("home")
		w.Run(resumption)
		for i, cursor := range cursors {
			want := slices.DeleteFunc(slices.Clone(all), func(label string) bool { return label[0] == byte('a'+i) })
			listed, _ := w.pageOf("home", new(string))
			for k := range listed {
				listed[k] = strings.TrimSuffix(listed[k], recovered("")[0])
			}
			for k, label := range want {
				if slices.Index(listed, label) < slices.Index(listed, string(rune('a'+i))+"1") {
					want[k] = recovered(label)[0]
				}
			}
			if read, err := w.pageOf("home", &cursor); !slices.Equal(slices.Sorted(slices.Values(read)), want) {
				t.Errorf("with branch %d the longest, the reader of branch %d went on with %q, %v", longest, i, read, err)
			}
		}
	}
}

// writeOnAnImage has home accept m1 after a catch-up, and then m2 on an image from before that.
func writeOnAnImage(t *testing.T) (w *towns, first, second []string) {
	w = twoTowns(t, 1, 2, 10_000)
	w.Kill("clinic")
	w.Snapshot("home")
	w.lose("home", w.Wipe)
	first = w.write(0, "m1")
	w.each(w.Kill, "h1", "h2")
	w.lose("home", w.RollbackImage)
	second = w.write(0, "m2")
	w.each(w.Start, "h1", "h2")
	w.Run(resumption)
	return w, first, second
}

func TestALetterOfAnOldImageDoesNotOvertakeOneOfALaterTerm(t *testing.T) {
	t.Parallel()
	w, first, second := writeOnAnImage(t)
	w.Start("clinic")
	w.become(resumption, "delivered", first...)
	w.become(resumption, "expired", second...)
	w.reads(resumption, "m1")
}

func TestACursorOfABranchThatLeftNoCopyMissesNothing(t *testing.T) {
	t.Parallel()
	for lostRestarts := range 3 {
		for _, otherCause := range []bool{false, true} {
			w := twoTowns(t, 1, 2, 10_000)
			w.IgnoreOutcomes("clinic")
			note := func(labels ...string) {
				for _, label := range labels {
					w.try("clinic", labelled("clinic", label, 0))
				}
			}
			note("common")
			w.Snapshot("clinic")
			w.each(w.Kill, "c1", "c2")
			for range lostRestarts + 1 {
				note(labels("lost", 1, 5)...)
				w.lose("clinic")
			}
			var cursor string
			w.page(&cursor)
			w.lose("clinic", w.RollbackImage)
			note("own1")
			w.lose("clinic")
			note("own2")
			w.each(w.Start, "c1", "c2")
			if w.Run(resumption); otherCause {
				w.lose("clinic", w.Wipe)
			}
			first, _ := w.page(&cursor)
			w.Run(resumption)
			second, err := w.page(&cursor)
			if read := append(first, second...); err != nil || !slices.Equal(read, []string{"own1", "own2"}) {
				t.Errorf("with %d restarts on the lost branch, the reader went on with %q, %v", lostRestarts, read, err)
			}
		}
	}
}

func TestAnIDThatMayBeLostIsNotCalledUnheardOf(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	gets := func(want error, ids ...string) {
		t.Helper()
		w.Do("home", func(n *node.Node, now time.Duration) {
			for _, id := range ids {
				if _, err := n.Sent(now, id); err != want || !errors.Is(err, mail.ErrNoSuchID) {
					t.Errorf("%s gets %q, and not %q", id, err, want)
				}
			}
		})
	}
	gets(mail.ErrNoSuchID, "home.0123456789abcdef0123456789abcdef", "home.x")
	w.Snapshot("home")
	w.each(w.Kill, "h1", "h2")
	w.Run(resumption)
	ids := append(w.write(0, "m1"), w.accept(keyed("clinic", "m2", 0)).ID)
	w.lose("home", w.RollbackImage)
	gets(mail.ErrNoSuchIDYet, ids...)
	w.each(w.Start, "h1", "h2")
	w.Run(resumption)
	gets(mail.ErrMayBeLost, ids[0])
	w.lose("home", w.Wipe)
	gets(mail.ErrMayBeLost, ids...)
	gets(mail.ErrNoSuchID, w.write(0, "m3")[0]+"0", "home.x")
}

func TestACursorOfALostTermMissesNothingOfALowerOneThatCameLater(t *testing.T) {
	bothWays(t, "it restarts", missNothingOfALowerTerm)
}

// Only the boot that took the letter can tell that it is newer than the lost term.
func missNothingOfALowerTerm(t *testing.T, restarts bool) {
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("c1")
	w.lose("clinic", w.Wipe, func(identity.Name) { w.Wipe("c1"); w.Start("c1") }) // only after such a loss can a later term be lower
	w.become(resumption, "delivered", w.write(0, "lost")...)
	var cursor string
	w.page(&cursor)
	w.each(w.Kill, "clinic", "c1")
	w.each(w.Wipe, "clinic", "c1")
	w.each(func(name identity.Name) { w.StepClock(name, -24*time.Hour) }, "clinic", "c1")
	w.each(w.Start, "clinic", "c1")
	w.Run(resumption)
	w.try("c1", labelled("clinic", "new", 0))
	want := []string{"new"}
	if w.Run(resumption); restarts {
		w.lose("clinic")
		want = recovered("new")
	}
	w.page(&cursor)
	w.opens("clinic")
	if read, err := w.page(&cursor); !slices.Equal(read, want) {
		t.Errorf("the reader went on with %q, %v", read, err)
	}
}

func TestAnEntryThatTurnsUpLateIsSkippedByACursorThatHasHadIt(t *testing.T) {
	t.Parallel()
	for _, readsMeanwhile := range []bool{false, true} {
		w := withANewerFriend(t)
		w.become(resumption, "delivered", w.write(0, "m2")...)
		var cursor string
		read, _ := w.page(&cursor)
		w.become(resumption, "delivered", w.write(0, "m3")...)
		w.restoreWithoutIt()
		w.try("c1", labelled("clinic", "other", 0))
		want := []string{"m1", "m2", "m3", "other"}
		if w.Run(resumption); readsMeanwhile {
			read, want = append(read, w.seen(&cursor)...), []string{"m1", "m2", "other", "m3"}
		}
		w.addC3Again()
		w.Run(resumption)
		w.churnClinic()
		w.lose("clinic", w.Wipe)
		if read = append(read, w.seen(&cursor)...); !slices.Equal(read, want) {
			t.Errorf("the reader had %q", read)
		}
	}
}

// withANewerFriend has the clinic add c3 while its other friends are off. They hold m1.
func withANewerFriend(t *testing.T) *towns {
	w := threeFriends(t)
	w.lose("clinic", func(name identity.Name) { w.Forget(name, "c3") })
	w.Run(resumption)
	w.each(w.Kill, "c1", "c2")
	w.Remember("clinic")
	w.befriends("clinic")
	return w
}

// restoreWithoutIt lets no call of c3 through.
func (w *towns) restoreWithoutIt() {
	w.Cut("clinic", "c3")
	w.restoreBeforeC3()
}

func (w *towns) addC3Again() {
	w.Remember("clinic")
	w.befriends("clinic")
	w.Restore("clinic", "c3")
}

func TestAnEntryThatALateStretchHasTrimmedIsListed(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.churnClinic()
	w.restoreWithoutIt()
	w.try("c1", labelled("clinic", "other", 0))
	w.reads(resumption, "m1", "other")
	w.addC3Again()
	w.reads(resumption, "m1", "other", "m2")
}

// churnClinic has the clinic trim its log.
func (w *towns) churnClinic() {
	for range 10 {
		w.try("clinic", labelled("home", "churn", mail.MaxBody))
		w.Run(time.Second)
	}
}

func TestMailInAHoleIsKeptWhenItsHoldersDiskIsMounted(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 2, 10_000)
	w.Kill("c2")
	w.become(resumption, "delivered", w.write(mail.MaxBody, "m1", "m2")...)
	w.Kill("c1")
	w.Snapshot("c1")
	w.Disk("c2").SetFree(-disk.FullReserve / 26) // only short letters fit
	w.Start("c2")
	w.become(resumption, "delivered", w.write(0, "m3")...)
	w.Wipe("c1")
	w.lose("clinic", w.Wipe, func(identity.Name) { w.Start("c1") })
	w.reads(resumption, "m3")
	w.restart("c1", w.Rollback)
	w.reads(resumption, "m3", "m1", "m2")
	w.lose("clinic", w.Wipe)
	w.reads(resumption, "m3", "m1", "m2")
}

func TestOutcomesThatTurnUpLateAreListedOnce(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	var cursor string
	var told []string
	read := func() {
		w.Run(resumption)
		w.Do("clinic", func(n *node.Node, now time.Duration) {
			outcomes, next, err := n.Outcomes(now, cursor, 100)
			for _, o := range outcomes {
				told = append(told, string(o.To)+" "+string(o.State))
			}
			if cursor = next; err != nil {
				t.Fatal(err)
			}
		})
	}
	w.try("clinic", labelled("home", "seen", 0))
	read()
	w.try("clinic", labelled("c3", "unseen", 0))
	w.try("clinic", due("nobody", "unseen", time.Second))
	w.Run(resumption)
	w.restoreWithoutIt()
	w.try("clinic", labelled("c1", "meanwhile", 0))
	w.try("clinic", due("noone", "meanwhile", time.Second))
	read()
	w.addC3Again()
	read()
	w.churnClinic()
	w.lose("clinic")
	read()
	if want := []string{"home delivered", "c1 delivered", "noone failed", "c3 delivered", "nobody failed"}; len(told) != 15 || !slices.Equal(told[:5], want) {
		t.Errorf("the reader was told %q", told)
	}
}
