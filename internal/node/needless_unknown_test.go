package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/knownissue"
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

func TestAShortLetterOutlastsADiskThatIsLostWithABacklog(t *testing.T) {
	knownissue.Expect(t, "Mail can be unknown though the nodes know enough")
	w := twoTowns(t, 1, 1, 100)
	w.Cut("clinic", "c1")
	w.Run(resumption)
	for range 10 {
		w.try("clinic", labelled("nobody", "waits", mail.MaxBody))
	}
	w.Restore("clinic", "c1")
	w.become(resumption, "delivered", w.write(0, "m1")...)
	ids := w.leaves("m2")
	w.lose("clinic", w.Wipe)
	w.become(2*resumption, "delivered", ids...)
}
