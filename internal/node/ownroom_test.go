package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// These are about a node's own disk being full.

// fillOutbox has home accept letters to names that nobody has, until its disk is full.
func (w *towns) fillOutbox(deadline time.Duration) (accepted int) {
	w.t.Helper()
	for ; ; accepted++ {
		offer := labelled(nth(accepted), "filler", mail.MaxBody)
		offer.Deadline = deadline
		err := w.try("home", offer).Err
		if wait := makingRoom(err); wait > 0 {
			w.Run(wait)
			err = w.try("home", offer).Err
		}
		if errors.Is(err, mail.ErrDiskFull) {
			return accepted
		} else if err != nil {
			w.t.Fatal(err)
		}
	}
}

// makingRoom is the wait that a refusal asks for while the node frees space, or 0 after any other answer.
func makingRoom(err error) time.Duration {
	if busy, ok := errors.AsType[*mail.Busy](err); ok && strings.Contains(busy.Cause, "freeing the space") {
		return busy.RetryAfter
	}
	return 0
}

// A client gives up on a full disk, and tries again if the node is busy.
func TestAFullNodeIsBusyOnlyWhileItFreesRoom(t *testing.T) {
	t.Parallel()
	for friends := 1; friends <= 3; friends++ {
		w := twoTowns(t, uint64(friends), friends, 10_000)
		w.Disk("home").SetFree(8 << 20)
		for i := range 40 { // trims must carry these before they free anything
			w.accept(labelled(nth(1000+i), "lives", mail.MaxBody))
		}
		w.fillOutbox(time.Minute)
		offer := func() error { return w.try("home", labelled("clinic", "after", mail.MaxBody)).Err }
		for range 20 {
			if w.Run(time.Second); !errors.Is(offer(), mail.ErrDiskFull) {
				t.Fatalf("%d friends: a disk that is full of live mail is not called full", friends)
			}
		}
		err := offer()
		for end := w.Now() + time.Minute; makingRoom(err) == 0; err = offer() {
			if w.Run(100 * ms); w.Now() > end {
				t.Fatalf("%d friends: the letters have expired, and no offer was told to try again; the last got %v", friends, err)
			}
		}
		for end := w.Now() + resumption; err != nil; err = offer() {
			if makingRoom(err) == 0 || w.Now() > end {
				t.Fatalf("%d friends: a client that tries again gets %v", friends, err)
			}
			w.Run(makingRoom(err))
		}
	}
}

// cutOffAndChurn leaves home with letters from before and during a cut, and with many more having died beside them.
func cutOffAndChurn(t *testing.T, seed uint64, friends int) (w *towns, labels, ids []string) {
	w = twoTowns(t, seed, friends, 10_000)
	w.become(resumption, "delivered", w.write(0, "first")...)
	w.Kill("clinic")
	w.Disk("home").SetFree(3 << 20)
	labels, ids = []string{"first", "before"}, w.write(30_000, "before")
	w.covered("home")
	for _, friend := range friendsOf(w.Network, "home") {
		w.Cut("home", friend)
	}
	w.Run(resumption)
	for round := range 4 {
		label := fmt.Sprint("during", round)
		labels, ids = append(labels, label), append(ids, w.write(30_000, label)...)
		if accepted := w.fillOutbox(10 * time.Second); accepted < 1 {
			t.Fatalf("in round %d the disk took no more", round)
		}
		if w.Run(20 * time.Second); round == 1 {
			w.Kill("home")
			w.Start("home")
			w.Run(resumption)
		}
	}
	writes := w.Writes("home")
	if w.fillOutbox(time.Hour); w.RunUntil(10*time.Minute, func() bool { return w.Writes("home") > writes+500 }) {
		t.Fatal("a full node never stops writing")
	}
	for _, friend := range friendsOf(w.Network, "home") {
		w.Restore("home", friend)
	}
	return w, labels, ids
}

func TestANodeThatIsCutOffFreesItsOwnRoom(t *testing.T) {
	t.Parallel()
	for friends := 1; friends <= 3; friends++ {
		w, labels, ids := cutOffAndChurn(t, uint64(friends), friends)
		w.Run(resumption)
		w.covered("home")
		w.Kill("home")
		w.Wipe("home")
		w.each(w.Start, "home", "clinic")
		w.become(2*resumption, "delivered", ids...)
		w.reads(resumption, labels...)
	}
}

// What had a copy before the cut outlives the disk at any moment of the return, and the rest comes in order or not at all.
func TestADiskIsLostWhileItsTrimsAreCopied(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := range uint64(12) {
		w, labels, ids := cutOffAndChurn(t, seed, 1+int(seed%2))
		w.within(resumption, "the link", func() bool { return linked(w.Network, "home", "h1") })
		w.Run(time.Duration(seed*seed) * 20 * ms)
		w.Kill("home")
		w.Wipe("home")
		w.each(w.Start, "home", "clinic")
		w.become(2*resumption, "delivered", ids[0])
		w.Run(resumption)
		w.look()
		if inOrder := slices.DeleteFunc(labels, func(l string) bool { return !slices.Contains(w.read, l) }); !slices.Equal(w.read, inOrder) {
			t.Errorf("seed %d: the clinic read %v", seed, w.read)
		}
	}
}

func TestALittleThatHasDiedGivesAFullDiskRoom(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.Disk("home").SetFree(16 << 20)
	for range 10 {
		offer := labelled("nobody", "dies", mail.MaxBody)
		offer.Deadline = 10 * time.Minute
		w.accept(offer)
	}
	w.fillOutbox(time.Hour)
	w.Run(10 * time.Minute)
	w.write(mail.MaxBody, "after")
}

func TestNewMailDoesNotWaitForTheCopiesOfABacklog(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		w := twoTowns(t, 1, 1, 250)
		w.become(resumption, "delivered", w.write(0, "first")...)
		w.Cut("home", "h1")
		w.Run(resumption)
		for i := range 40 { // they need over 100 s of the link
			w.accept(labelled(nth(i), "backlog", mail.MaxBody))
		}
		if w.Restore("home", "h1"); restarts {
			w.Kill("home")
			w.Start("home")
		}
		w.within(resumption, "the link", func() bool { return linked(w.Network, "home", "h1") })
		w.Run(5 * time.Second)
		w.become(resumption, "delivered", w.write(0, "new")...)
		w.Run(2 * time.Minute)
		w.covered("home")
	}
}
