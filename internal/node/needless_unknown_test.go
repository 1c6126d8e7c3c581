package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

func TestALostEntryIsTakenAgainBehindAnUnwritableFriend(t *testing.T) {
	bothWays(t, "read", func(t *testing.T, read bool) {
		w := stranded(t)
		r := &reader{towns: w}
		w.page(&r.cursor)
		ids := w.write(0, "m1")
		if w.Run(resumption); read {
			r.gets("m1")
		}
		w.lose("clinic", w.Wipe)
		ids = append(ids, w.write(0, "m2")...)
		r.gets("m1", "m2")
		w.SetDiskFailing("c1", false)
		w.become(2*resumption, "delivered", ids...)
	})
}

func TestAnEntryThatIsLostTwiceBehindAnUnwritableFriendIsNotReadTwice(t *testing.T) {
	bothWays(t, "the sender loses its note", func(t *testing.T, lost bool) {
		w := stranded(t)
		r := &reader{towns: w}
		w.page(&r.cursor)
		ids := w.write(0, "m1")
		if w.Run(resumption); lost {
			w.SetDiskFailing("h1", true)
		}
		w.lose("clinic", w.Wipe)
		w.Run(2 * resumption)
		r.gets("m1")
		if w.each(w.Kill, "home", "clinic", "c1"); lost {
			w.Wipe("home")
			w.lose("h1")
			w.SetDiskFailing("h1", false)
		}
		w.Wipe("clinic")
		w.SetDiskFailing("c1", false)
		w.each(w.Start, "home", "clinic", "c1")
		w.become(3*resumption, "unknown", ids...)
		w.write(0, "m2")
		r.gets("m1", "m2")
	})
}

func TestACancelledLetterExpiresThoughItHasAnOldBlankReceipt(t *testing.T) {
	t.Parallel()
	w := stranded(t)
	w.write(0, "m1") // only now does the clinic find that its friend cannot write
	w.Run(resumption)
	ids := w.leaves("m2")
	w.Cut("clinic", "c1")
	w.Kill("home")
	w.Run(resumption)
	w.Restore("clinic", "c1")
	w.SetDiskFailing("c1", false)
	w.Run(2 * resumption)
	w.covered("clinic")
	w.lose("clinic", w.Wipe)
	w.Cut("clinic", "c1")
	w.Start("home")
	w.opens("home")
	w.cancels(ids[0])
	w.Restore("clinic", "c1")
	w.become(resumption, "expired", ids...)
}

func TestALetterThatNobodyLookedAtIsSentAgainThoughOtherMailHadNoCopy(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 1_000_000)
	w.onlyShortLettersFit("clinic", "c1")
	ids := w.write(mail.MaxBody, "m1")
	w.Run(5 * time.Second)
	w.lose("clinic", w.Wipe)
	w.reads(2*resumption, "m1")
	w.become(resumption, "delivered", ids...)
}

func TestALetterWhoseLastPieceNeverLeftGoesToTheNextEra(t *testing.T) {
	bothWays(t, "the sender restarts", func(t *testing.T, restarts bool) {
		w := twoTowns(t, 1, 1, 100)
		ids := w.write(mail.MaxBody, "m1")
		for w.Node("home").Status().Mail.Pieces == 0 {
			w.Run(ms)
		}
		if w.each(w.Kill, "clinic", "c1"); restarts { // it no longer knows how far the letter had come
			w.lose("home")
		}
		w.each(w.Wipe, "clinic", "c1")
		w.each(w.Start, "clinic", "c1")
		w.become(2*resumption, map[bool]string{true: "unknown", false: "delivered"}[restarts], ids...)
		if read, _ := w.page(new(string)); slices.Contains(read, "m1") == restarts {
			t.Errorf("the inbox has %v", read)
		}
	})
}

// backlog has the clinic accept more while it is cut off than its friend can soon copy.
func (w *towns) backlog(meanwhile func()) {
	w.Cut("clinic", "c1")
	w.Run(resumption)
	for i := range 10 {
		if w.try("clinic", labelled("nobody", "waits", mail.MaxBody)); i == 8 {
			meanwhile()
		}
	}
	w.Restore("clinic", "c1")
}

func TestAShortLetterOutlastsADiskThatIsLostWithABacklog(t *testing.T) {
	bothWays(t, "it reads and restarts while cut off", func(t *testing.T, busy bool) {
		w := twoTowns(t, 1, 1, 100)
		r := &reader{towns: w}
		w.become(resumption, "delivered", w.write(0, "m0")...)
		r.gets("m0")
		w.backlog(func() {
			if busy {
				w.reads(resumption, "m0")
				w.lose("clinic")
			}
		})
		w.become(resumption, "delivered", w.write(0, "m1")...)
		for _, label := range []string{"m2", "m3"} { // the mark must not end the era at a later loss either
			ids := w.leaves(label)
			w.lose("clinic", w.Wipe)
			w.become(2*resumption, "delivered", ids...)
		}
		r.gets("m0", "m1", "m2", "m3")
	})
}

func TestABacklogWithAVerdictStillEndsTheEra(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 100)
	w.IgnoreOutcomes("clinic")
	w.backlog(func() { w.try("clinic", labelled("clinic", "own", 0)) })
	w.become(resumption, "delivered", w.write(0, "m1")...)
	ids := w.leaves("m2")
	w.lose("clinic", w.Wipe)
	w.become(2*resumption, "unknown", ids...)
}

// Each end's friend restarts as it loses its disk, so both catch-ups are blind, and no clock has timed the letter.
func TestALetterThatFailedBeforeItLeftExpiresThoughBothEndsLoseDisks(t *testing.T) {
	expiresAfterLossesAtBothEnds(t, 0)
}

func TestALetterThatFailedBeforeItLeftStaysSoThroughTrims(t *testing.T) {
	expiresAfterLossesAtBothEnds(t, 2)
}

func expiresAfterLossesAtBothEnds(t *testing.T, trims int) {
	bothWays(t, "the era ends", func(t *testing.T, ends bool) {
		w := twoTowns(t, 1, 1, 10_000)
		w.each(w.Kill, "clinic", "c1")
		ids := w.write(0, "m1")
		w.cancels(ids[0])
		for range trims {
			w.trims("home")
		}
		w.covered("home")
		w.each(w.Kill, "home", "h1")
		if w.each(w.Wipe, "home", "clinic"); ends {
			w.Wipe("c1")
		}
		w.each(w.Start, "home", "h1", "clinic", "c1")
		w.become(2*resumption, "expired", ids...)
	})
}

// The letter was read while friends could not write, or it was written after the clinic's loss. Each end then loses its disk,
// and h2 times the letter. But no friend can say that it could always write, and none has timed the clinic's loss.
func TestLimitLostHistoryALetterThatMayHaveLeftUnnotedIsUnknown(t *testing.T) {
	for name, lost := range map[string][]string{"the era ends": {"clinic", "c1", "c2"}, "it goes on": {"clinic"}} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, "read", func(t *testing.T, read bool) {
				w := twoTowns(t, 1, 2, 10_000)
				loseClinic := func() {
					w.each(w.Kill, "home", "clinic", "c1", "c2")
					w.each(w.Wipe, lost...)
					w.clinicsFriendsFail(false)
					w.each(w.Start, "clinic", "c1", "c2")
					w.Run(20 * time.Second)
					w.each(w.Kill, "clinic", "c1", "c2")
				}
				if !read {
					loseClinic()
					w.Start("home")
					w.opens("home")
				} else {
					w.Kill("clinic")
				}
				ids := w.write(0, "m1")
				w.Cut("home", "h2")
				if read {
					w.SetDiskFailing("h1", true)
					w.clinicsFriendsFail(true)
					w.Start("clinic")
					w.Run(2 * resumption)
					(&reader{towns: w}).gets("m1")
					loseClinic()
				} else {
					w.Run(3 * resumption)
					w.Kill("home")
				}
				w.SetDiskFailing("h1", false)
				w.restart("h1")
				w.Wipe("home")
				w.Restore("home", "h2")
				w.each(w.Start, "home", "clinic", "c1", "c2")
				w.become(3*resumption, "unknown", ids...)
			})
		})
	}
}
