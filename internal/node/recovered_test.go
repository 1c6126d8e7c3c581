package node_test

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
)

// recovered is how a reader notes messages that are marked so.
func recovered(labels ...string) (marked []string) {
	for _, label := range labels {
		marked = append(marked, label+" (recovered)")
	}
	return marked
}

// withNoCopyOfM1 has the clinic take m1, which fits at no friend.
func withNoCopyOfM1(t *testing.T) *towns {
	w := twoTowns(t, 1, 1, 10_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1")
	w.Run(resumption)
	return w
}

func TestMailOnADiskThatComesBackIsRecoveredForAReaderThatMayHaveGoneOn(t *testing.T) {
	t.Parallel()
	w := withNoCopyOfM1(t)
	w.write(0, "m2")
	r := &reader{towns: w}
	w.mountLate("clinic", func() { r.gets("m2") })
	w.write(0, "m3")
	r.gets("m2", "m1 (recovered)", "m3")
	(&reader{towns: w}).gets("m1 (recovered)", "m2", "m3") // it may be the same one, without its cursor
}

func TestMailIsRecoveredForAReaderThatOnlyAcknowledges(t *testing.T) {
	t.Parallel()
	w := withNoCopyOfM1(t)
	w.write(0, "m2")
	w.mountLate("clinic", func() {
		r := &reader{towns: w}
		r.gets("m2")
		r.acknowledges()
		w.become(resumption, "delivered", w.write(0, "m3")...)
	})
	(&reader{towns: w}).gets("m1 (recovered)", "m3")
}

func TestMailAtANewerFriendIsRecoveredAfterARestore(t *testing.T) {
	t.Parallel()
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restoreWithoutIt()
	r := &reader{towns: w}
	w.try("c1", labelled("clinic", "other", 0))
	r.gets("m1", "other")
	behind := &reader{towns: w, cursor: r.cursor}
	w.write(0, "m3")
	r.gets("m1", "other", "m3")
	w.addC3Again()
	r.gets("m1", "other", "m3", "m2 (recovered)")
	behind.gets("m2", "m3") // another sender's mail passes nothing
}

// A reader has had some letters in a term of which no record is left, and a disk from before then comes back with them.
func readInALostTerm(t *testing.T, count int) (*reader, []string) {
	w := twoTowns(t, 1, 1, 1_000_000)
	w.onlyShortLettersFit("clinic", "c1")
	w.write(mail.MaxBody, "m1")
	var later []string
	for i := range count {
		later = append(later, fmt.Sprint("m", i+2))
	}
	w.write(0, later...)
	(&reader{towns: w}).gets(slices.Concat([]string{"m1"}, later)...)
	w.SetDiskFailing("c1", true)
	w.lose("clinic", w.Snapshot, w.Wipe)
	r := &reader{towns: w}
	r.gets(later...)
	w.Kill("clinic")
	w.rebootMended("c1")
	w.Rollback("clinic")
	w.Start("clinic")
	return r, later
}

func TestACursorNamesTheLettersOfALostTermAndTheRestAreRecovered(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, feed.MostNames, feed.MostNames + 2} {
		r, later := readInALostTerm(t, count)
		r.gets(slices.Concat(later, recovered("m1"), recovered(later[:max(0, count-feed.MostNames)]...))...)
	}
}

func TestACursorRepeatsNoneOfManyLettersOfALostTerm(t *testing.T) {
	knownissue.Expect(t, "A recovered message can come twice")
	r, later := readInALostTerm(t, feed.MostNames+2)
	r.gets(append(later, recovered("m1")...)...)
}
