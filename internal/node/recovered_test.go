package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/node"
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

func TestMailThatIsBackBeforeAnyLaterLetterIsNotMarked(t *testing.T) {
	t.Parallel()
	w := withNoCopyOfM1(t)
	w.mountLate("clinic", func() {})
	w.write(0, "m2")
	w.Run(resumption)
	w.lose("clinic")
	(&reader{towns: w}).gets("m1", "m2")
}

func TestTheLateLetterIsTheOneMarkedThoughItsSendersImageGaveTheNextALowerNumber(t *testing.T) {
	t.Parallel()
	w, senders := twoTowns(t, 1, 1, 10_000), []identity.Name{"home", "h1"}
	w.onlyShortLettersFit("clinic", "c1")
	for _, name := range senders {
		w.Snapshot(name)
	}
	for range 20 { // to use up numbers
		w.accept(labelled("absent", "", 0))
	}
	w.write(mail.MaxBody, "m1")
	w.Run(resumption)
	for _, name := range senders {
		w.Kill(name)
		w.RollbackImage(name)
	}
	r := &reader{towns: w}
	w.mountLate("clinic", func() {
		w.Start("home")
		w.Start("h1")
		w.Run(resumption)
		w.write(0, "m2")
		r.gets("m2")
	})
	r.gets("m2", "m1 (recovered)")
	(&reader{towns: w}).gets("m1 (recovered)", "m2")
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

func TestACursorNamesTheLettersOfALostTerm(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, feed.MostNames} {
		r, later := readInALostTerm(t, count)
		r.gets(append(later, recovered("m1")...)...)
	}
}

// isRefused reads until the cursor has lost its place, and returns the one to go on from.
func (r *reader) isRefused() (from string) {
	r.t.Helper()
	r.within(resumption, "the cursor to be refused", func() bool {
		read, err := r.page(&r.cursor)
		if len(read) > 0 {
			r.t.Fatal("with no warning, the reader got", read)
		}
		lost, refused := errors.AsType[*mail.LostPlace](err)
		if refused {
			from = lost.Cursor
		}
		return refused
	})
	return from
}

func TestACursorKeepsItsPlacePastManyLettersOfALostTerm(t *testing.T) {
	knownissue.Expect(t, "A reader can be warned that mail may come again")
	r, later := readInALostTerm(t, feed.MostNames+2)
	r.gets(append(later, recovered("m1")...)...)
}

func TestACursorThatCannotNameTheLettersOfALostTermIsRefusedBeforeAnyRepeat(t *testing.T) {
	t.Parallel()
	r, later := readInALostTerm(t, feed.MostNames+2)
	r.isRefused()
	r.lose("clinic") // the answer may have been lost, so the same cursor gets it again
	r.cursor = r.isRefused()
	r.gets(slices.Concat(later, recovered("m1", "m2", "m3"))...)
	r.write(0, "new")
	r.gets(slices.Concat(later, recovered("m1", "m2", "m3"), []string{"new"})...)
}

func TestACursorOf0c78beb7WithNoRoomLeftIsRefusedToo(t *testing.T) {
	t.Parallel()
	r, _ := readInALostTerm(t, feed.MostNames+2)
	r.cursor = strings.Join(slices.Delete(strings.Split(r.cursor, "~"), 2, 3), "~")
	r.isRefused()
}

func TestOnlyAClientThatBringsTheCursorIsToldOfItsLostPlace(t *testing.T) {
	t.Parallel()
	r, _ := readInALostTerm(t, feed.MostNames+2)
	r.isRefused()
	r.Do("clinic", func(n *node.Node, now time.Duration) {
		all := readers.Of(n)
		all.Add(now, "slow", func(error) {})
		all.Add(now, "alarm", func(error) {})
		own, cursor, err := n.Tray(mail.OwnTray).Inbox(now, r.cursor, 1)
		if len(own) != 1 || !own[0].Recovered {
			t.Error("the node's own programs get", own, err)
		}
		all.Ack(now, "alarm", cursor, func(error) {})
		if list, _, err := all.Inbox(now, "alarm", "", 100); len(list) != 2 || !list[0].Recovered {
			t.Error("a reader that keeps no cursor gets", list, err)
		}
		if list, _, err := all.Inbox(now, "alarm", r.cursor, 100); !errors.As(err, new(*mail.LostPlace)) {
			t.Error("once another program was warned, a reader with the cursor gets", list, err)
		}
	})
}
