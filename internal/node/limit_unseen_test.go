package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// These pin the limits in which something has happened that leaves no sign at the node.

func TestLimitOldImageOpensAloneAndRepeatsMailOnlyToAReaderWithNoCursor(t *testing.T) {
	bothWays(t, "read and put back", func(t *testing.T, putBack bool) {
		w := twoTowns(t, 1, 2, 10_000)
		w.become(resumption, "delivered", w.write(0, "m1")...)
		w.Run(resumption)
		var cursor string
		rest := []string{"m1", "m2"}
		if w.Snapshot("clinic"); putBack {
			w.seen(&cursor)
			w.reads(resumption, "m1")
			rest = rest[1:]
		}
		if w.each(w.Kill, "c1", "c2", "clinic"); putBack {
			w.RollbackImage("clinic")
		}
		w.Start("clinic")
		if read := w.seen(new(string)); !slices.Equal(read, []string{"m1"}) {
			t.Errorf("alone it shows %q", read)
		}
		w.each(w.Start, "c1", "c2")
		w.become(resumption, "delivered", w.write(0, "m2")...)
		for _, cursor := range []string{cursor, ""} {
			if read, err := w.page(&cursor); !slices.Equal(read, rest) {
				t.Errorf("with its friends it shows %q, %v", read, err)
			}
		}
	})
}

// readWhileC3IsAway has the clinic read a letter that has just been offered, and its sender not hear that. It then goes back
// on its snapshot. Or else the letter never comes, and the clinic only restarts. Either way it has just c3 afterwards.
func (w *towns) readWhileC3IsAway(read bool, cursor *string) {
	if read {
		w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
		w.Kill("home")
		w.seen(cursor)
	} else {
		w.Kill("home")
	}
	w.each(w.Kill, "c1", "c2", "clinic")
	if w.Run(resumption); read { // until no relay has the answer any more
		w.RollbackImage("clinic")
	}
	w.each(w.Start, "c3", "clinic")
	w.opens("clinic")
}

// untilItLeaves returns once home has sent a piece of its first letter.
func (w *towns) untilItLeaves() {
	for end := w.Now() + resumption; w.Node("home").Status().Mail.Pieces == 0 && w.Now() < end; {
		w.Run(ms / 10)
	}
}

func TestLimitImageAndFaultALetterExpiresIfNoDiskKnowsThatItWasRead(t *testing.T) {
	bothWays(t, "read and put back", func(t *testing.T, read bool) {
		w := twoTowns(t, 1, 3, 10_000)
		w.Kill("c3")
		w.Snapshot("clinic")
		id := w.accept(due("clinic", "m1", 20*time.Second)).ID
		w.untilItLeaves()
		w.readWhileC3IsAway(read, new(string))
		w.Run(resumption)
		w.each(w.Wipe, "c1", "c2")
		w.each(w.Start, "c1", "c2", "home")
		w.become(2*resumption, "expired", id)
		w.become(resumption, "delivered", w.write(0, "m2")...)
		w.reads(resumption, "m2")
	})
}

func TestLimitImageAndFaultALetterIsTakenIfFullFriendsHadOnlyItsMark(t *testing.T) {
	bothWays(t, "read and put back", func(t *testing.T, read bool) {
		w := twoTowns(t, 1, 3, 10_000)
		w.Kill("c3")
		w.leaveOnlyMarks("c1", "c2")
		w.Snapshot("clinic")
		ids := w.write(0, "m1")
		w.untilItLeaves()
		var cursor string
		w.readWhileC3IsAway(read, &cursor)
		for range 5 { // so that the letter's new place is past the cursor
			w.try("clinic", labelled("nobody", "waits", 0))
		}
		w.Start("home")
		w.Run(2 * resumption)
		w.each(w.Start, "c1", "c2")
		w.Run(resumption)
		w.become(resumption, "delivered", append(ids, w.write(0, "m2")...)...)
		if got, err := w.page(&cursor); !slices.Equal(got, []string{"m1", "m2"}) {
			t.Errorf("the reader went on with %q, %v", got, err)
		}
	})
}

func TestLimitStolenKeyWorksOnlyUntilAnotherFriendIsInReach(t *testing.T) {
	bothWays(t, "revoked", func(t *testing.T, revoked bool) {
		for seed := range uint64(3) {
			net := settled(t, seed, cable("home", "stolen", ms, 10_000), cable("home", "hub", 50*ms, 128), cable("hub", "stolen", ms, 10_000))
			exchange := func() (read int) {
				out, in := net.Send("home", offer("stolen", 100)), net.Send("stolen", offer("home", 100))
				net.Run(resumption)
				return timesRead(net, "stolen", out) + timesRead(net, "home", in)
			}
			friends := []identity.Name{"home", "stolen"}
			for _, name := range friends {
				net.Cut(name, "hub")
			}
			later := 2
			if net.Kill("home"); revoked {
				announce(t, net, "hub", net.Revoke("stolen"))
				later = 0
			}
			if net.Start("home"); exchange() != 2 {
				t.Error("a node with one friend in reach exchanged no mail with it")
			}
			net.Restore("home", "hub")
			net.Run(resumption)
			if read := exchange(); read != later {
				t.Errorf("%d letters were read once the hub was in reach", read)
			}
		}
	})
}

func TestAnAgeCountsAWaitThatBeganBeforeTheFirstQuestionLeft(t *testing.T) {
	t.Parallel()
	w := twoTowns(t, 1, 1, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(5 * time.Minute)
	w.wantAge(2, w.heldUpTwice())
}
