package node_test

import (
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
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
	if page, _ := w.page(&cursor); !slices.Equal(page, []string{"m1", "m2"}) {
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
	knownissue.Expect(t, "A data disk that comes back after the node has run without it can give wrong answers")
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("home", "h1")
	w.Kill("clinic")
	large, short := w.write(mail.MaxBody, "m1"), w.write(0, "m2")
	w.mountLate("home", func() {
		w.Start("clinic")
		w.become(resumption, "delivered", short...)
	})
	if state := w.state(large[0]); state != "delivered" && state != "expired" {
		t.Errorf("a letter that never left is %s", state)
	}
}

func TestAnOlderCopyThatTurnsUpLateMakesNoReadLetterExpired(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.IgnoreOutcomes("home")
	w.leaveOnlyMarks("h1")
	w.Kill("clinic")
	ids := w.write(2000, "m1")
	w.Run(resumption)
	w.restart("home", w.Snapshot)
	w.Start("clinic")
	w.become(resumption, "delivered", ids...)
	w.reads(resumption, "m1")
	w.lose("home", w.Wipe)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.lose("home", w.Rollback)
	if w.Run(resumption); w.state(ids[0]) != "unknown" && w.state(ids[0]) != "delivered" {
		t.Errorf("a letter that was read is %s", w.state(ids[0]))
	}
}
