package node_test

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// onlyShortLettersFit fills a node's share at its friend until a large letter gets no copy.
func (w *towns) onlyShortLettersFit(name identity.Name, friend string) {
	w.shrink(1<<20, friend)
	w.Run(resumption)
	for w.try(name, labelled("nobody", "waits", mail.MaxBody)).Accepted.Copies > 1 {
	}
}

// mountLate has a node run once without its disk, and then with it.
func (w *towns) mountLate(name identity.Name, meanwhile func()) {
	w.Run(resumption)
	w.lose(name, w.Snapshot, w.Wipe)
	meanwhile()
	w.Run(resumption)
	w.lose(name, w.Rollback)
	w.Run(resumption)
}

// afterACatchUp has the clinic take two large letters that get no copy, and then catch up with nothing lost.
func afterACatchUp(t *testing.T, reader func(*towns)) *towns {
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1", "m2")
	w.Run(resumption)
	reader(w)
	w.lose("clinic", w.Snapshot, w.Rollback)
	w.Run(resumption)
	return w
}

func TestALateMountRepeatsNothingToACursorThatHasSeenACatchUp(t *testing.T) {
	t.Parallel()
	var cursor string
	var read []string
	reader := func(w *towns) {
		page, _ := w.page(&cursor)
		read = append(read, page...)
	}
	w := afterACatchUp(t, reader)
	reader(w)
	w.mountLate("clinic", func() {
		w.write(0, "m3")
		w.Run(resumption)
		reader(w)
	})
	if reader(w); !slices.Equal(read, []string{"m1", "m2", "m3"}) {
		t.Errorf("the reader had %q", read)
	}
}

func TestALateMountRepeatsNothingToACursorOfALaterTerm(t *testing.T) {
	t.Parallel()
	var cursor string
	var read []string
	w := afterACatchUp(t, func(*towns) {})
	writeAndRead := func(labels ...string) {
		w.write(0, labels...)
		w.Run(resumption)
		page, _ := w.page(&cursor)
		read = append(read, page...)
	}
	writeAndRead("m3")
	w.mountLate("clinic", func() { writeAndRead("m4") })
	if writeAndRead("m5"); !slices.Equal(read, []string{"m1", "m2", "m3", "m4", "m5"}) {
		t.Errorf("the reader had %q", read)
	}
}

func TestALateMountHidesNothingFromAReaderThatBeganWithoutTheDisk(t *testing.T) {
	t.Parallel()
	var cursor string
	w := afterACatchUp(t, func(*towns) {})
	w.write(0, "m3")
	w.mountLate("clinic", func() {
		w.Run(resumption)
		if page, _ := w.page(&cursor); !slices.Equal(page, []string{"m3"}) {
			t.Fatalf("without the disk the reader had %q", page)
		}
		w.look()
	})
	if page, _ := w.page(&cursor); !slices.Equal(page, recovered("m1", "m2")) {
		t.Errorf("with the disk the reader had %q", page)
	}
}

func mountLateTwice(t *testing.T, readsBetween bool) {
	var cursor string
	var read []string
	reader := func(w *towns) {
		w.Run(resumption)
		page, _ := w.page(&cursor)
		read = append(read, page...)
	}
	w := afterACatchUp(t, reader)
	reader(w)
	for _, label := range []string{"m3", "m4"} {
		w.mountLate("clinic", func() {
			w.write(0, label)
			reader(w)
		})
		if readsBetween {
			reader(w)
		}
	}
	if reader(w); !slices.Equal(read, []string{"m1", "m2", "m3", "m4"}) {
		t.Errorf("the reader had %q", read)
	}
}

func TestTwoLateMountsRepeatNothing(t *testing.T) {
	t.Parallel()
	mountLateTwice(t, true)
}

func TestTwoLateMountsRepeatNothingToAReaderThatWasAwayInBetween(t *testing.T) {
	t.Parallel()
	mountLateTwice(t, false)
}

func TestALateMountUndoesNoAcknowledgementOfALaterTerm(t *testing.T) {
	t.Parallel()
	w := afterACatchUp(t, func(*towns) {})
	w.look()
	w.mountLate("clinic", func() { w.write(0, "m3") })
	w.reads(resumption, "m1", "m2", "m3")
}

func TestALateMountKeepsTheOrderOfMailThatNobodyHasRead(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1")
	w.Run(resumption)
	w.write(0, "m2")
	w.mountLate("clinic", func() {})
	w.reads(resumption, "m1", "m2")
}

func TestALateMountWithAFullFriendMakesNoUnsentLetterUnknown(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("home", "h1")
	w.Kill("clinic")
	large, short := w.write(mail.MaxBody, "m1"), w.write(0, "m2")
	w.mountLate("home", func() {
		w.Start("clinic")
		w.become(resumption, "delivered", short...)
	})
	if w.state(large[0]) != "delivered" {
		w.expireOnlyIfCancelled(resumption, large...)
	}
}

// passedAndForgotten has the clinic take later letters, so that it forgets its verdicts on earlier ones.
func (w *towns) passedAndForgotten() {
	w.Start("clinic")
	w.opens("home")
	for _, label := range []string{"later", "last"} {
		w.become(resumption, "delivered", w.write(0, label)...)
	}
}

func TestALetterThatCameBackUnsentStaysSoThroughRestartsAndCatchUps(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]func(w *towns){
		"a restart":  func(w *towns) { w.restart("home") },
		"a catch-up": func(w *towns) { w.lose("home", w.Snapshot, w.Rollback) },
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 1, 10_000)
			w.onlyShortLettersFit("home", "h1")
			w.Kill("clinic")
			ids := w.write(mail.MaxBody, "m1")
			w.mountLate("home", func() { w.passedAndForgotten(); w.Kill("clinic") })
			next(w)
			w.Start("clinic")
			w.expireOnlyIfCancelled(resumption, ids...)
		})
	}
}

// In each case the disk that comes back has the letter and all that friends knew to be safe, and no note that it left.
func TestADiskThatComesBackMakesNoLetterExpiredThatLeft(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for name, c := range map[string]struct{ before, meanwhile func(w *towns) }{
		"its note is trimmed meanwhile": {func(*towns) {}, func(w *towns) {
			w.Disk("h1").SetFree(1 << 30)
			for range 40 {
				w.become(resumption, "delivered", w.write(mail.MaxBody, "bulk")...)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := twoTowns(t, 1, 1, 1_000_000)
			w.IgnoreOutcomes("home")
			w.onlyShortLettersFit("home", "h1")
			w.Kill("clinic")
			ids := w.write(mail.MaxBody, "m1")
			w.Run(resumption)
			c.before(w)
			w.Start("clinic")
			w.within(resumption, "it to arrive", func() bool { return w.unread() == 1 })
			w.Kill("home")
			w.SetDiskFailing("home", false)
			w.reads(resumption, "m1")
			w.Kill("clinic")
			w.Run(resumption)
			w.Start("home")
			w.mountLate("home", func() { w.passedAndForgotten(); c.meanwhile(w) })
			if state := w.state(ids[0]); state != "unknown" && state != "delivered" {
				t.Errorf("a letter that was read is %s", state)
			}
		})
	}
}

func TestLimitNoRecordAnIDGivesTheOutcomeThatADiskBringsBack(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("h1")
	w.Run(resumption)
	id := w.accept(keyed("home", "a note", 0)).ID
	w.Snapshot("home")
	w.Start("h1")
	w.lose("home", w.Wipe)
	w.become(resumption, mail.ErrMayBeLost.Error(), id)
	w.lose("home", w.Rollback)
	w.become(resumption, "delivered", id)
}

// anOlderCopyTurnsUp has a letter that fits at no friend delivered, and then puts back a copy of its sender from before it left.
func anOlderCopyTurnsUp(t *testing.T, meanwhile func(w *towns)) {
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.leaveOnlyMarks("h1")
	w.Kill("clinic")
	ids := w.write(2000, "m1")
	w.Run(resumption)
	w.restart("home", w.Snapshot)
	w.Start("clinic")
	w.become(resumption, "delivered", ids...)
	meanwhile(w)
	w.lose("home", w.Rollback)
	if w.Run(resumption); w.state(ids[0]) != "unknown" && w.state(ids[0]) != "delivered" {
		t.Errorf("a letter that was read is %s", w.state(ids[0]))
	}
}

func TestAnOlderCopyThatTurnsUpLateMakesNoReadLetterExpired(t *testing.T) {
	t.Parallel()
	anOlderCopyTurnsUp(t, func(w *towns) {
		w.reads(resumption, "m1")
		w.lose("home", w.Wipe)
		w.become(resumption, "delivered", w.write(0, "m2")...)
	})
}

func TestAnOlderCopyThatMissesTheSafeMarkMakesNoReadLetterExpired(t *testing.T) {
	t.Parallel()
	anOlderCopyTurnsUp(t, func(w *towns) {
		w.lose("home", w.Wipe, func(identity.Name) { w.Disk("h1").SetFree(1 << 30) })
		w.Kill("clinic")
		w.passedAndForgotten()
	})
}
