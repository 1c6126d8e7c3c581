package node_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// These show what a lost or old disk can still do. The journal says why.

// leaveOnlyMarks has no batch fit at those friends.
func (w *towns) leaveOnlyMarks(names ...string) {
	w.each(func(name identity.Name) { w.Disk(name).SetFree(8<<10 - disk.FullReserve/2); w.restart(name) }, names...)
	w.Run(resumption)
}

// seen has a reader with a cursor wait for its next letters.
func (w *towns) seen(cursor *string) (read []string) {
	w.t.Helper()
	w.within(resumption, "a letter to be read", func() bool { read, _ = w.page(cursor); return len(read) > 0 })
	return read
}

func TestMailAtFullFriendsIsDeliveredInTime(t *testing.T) {
	knownissue.Expect(t, "Unread mail is not called delivered while no friend has room for it")
	w := twoTowns(t, 1, 1, 10_000)
	w.leaveOnlyMarks("c1")
	id := w.accept(due("clinic", "m1", 5*time.Second)).ID
	w.seen(new(string))
	w.become(5*time.Second+resumption, "delivered", id)
}

func TestAnOutcomeThatHasNoCopyDoesNotGoBack(t *testing.T) {
	knownissue.Expect(t, "A lost disk can undo a cancel, or an outcome that had no copy")
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	ids := w.write(0, "m1")
	w.leaveOnlyMarks("h1")
	w.Start("clinic")
	w.become(resumption, "delivered", ids...)
	w.Kill("clinic")
	w.lose("home", w.Wipe)
	w.become(0, "delivered", ids...)
}

func TestACancelWithNoFriendUpOutlivesALostDisk(t *testing.T) {
	knownissue.Expect(t, "A lost disk can undo a cancel, or an outcome that had no copy")
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("clinic")
	ids := w.write(0, "m1")
	w.Kill("h1")
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, ids[0], func(mail.Outcome, error) {}) })
	w.become(resumption, "unconfirmed", ids...)
	w.lose("home", w.Wipe, func(identity.Name) { w.Start("h1") })
	w.become(0, "unconfirmed", ids...)
}

func TestACancelIsNotShownBeforeItHasACopy(t *testing.T) {
	knownissue.Expect(t, "A lost disk can undo a cancel, or an outcome that had no copy")
	w := twoTowns(t, 1, 1, 32)
	w.Kill("clinic")
	id := w.write(0, "m1")[0]
	w.Send("home", labelled("clinic", "m2", mail.MaxBody)) // its copy takes the link
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.Run(time.Second)
	shown := w.state(id)
	w.lose("home", w.Wipe)
	w.become(resumption, shown, id)
}

func TestAKeyThatIsRepeatedAfterItsOnlyCopyWasLostSendsNothing(t *testing.T) {
	knownissue.Expect(t, "A repeated key can arrive twice after a lost disk")
	w := twoTowns(t, 1, 1, 10_000)
	w.Kill("c1")
	var cursor string
	w.try("clinic", keyed("clinic", "once", 0))
	w.seen(&cursor)
	w.lose("clinic", w.Wipe, func(identity.Name) { w.Start("c1") })
	w.try("clinic", keyed("clinic", "once", 0))
	if again, err := w.page(&cursor); len(again) > 0 || err != nil {
		t.Errorf("the reader went on with %q, %v", again, err)
	}
}

func TestALetterOutlivesItsTwoKeepers(t *testing.T) {
	knownissue.Expect(t, "Mail is lost with all the disks that hold it")
	w := twoTowns(t, 1, 4, 10_000)
	w.Kill("clinic")
	w.write(0, "m1")
	for _, fault := range []func(identity.Name){w.Kill, w.Wipe, w.Start} {
		w.each(fault, "home", "h1", "h2")
	}
	w.Start("clinic")
	w.reads(resumption, "m1")
}

func TestANodeOnAnImageShowsNoOldMailWhileItIsAlone(t *testing.T) {
	knownissue.Expect(t, "A node on an old image answers from it until a friend is heard")
	w := twoTowns(t, 1, 2, 10_000)
	w.become(resumption, "delivered", w.write(0, "m1")...)
	w.Run(resumption)
	w.Snapshot("clinic")
	w.reads(resumption, "m1")
	w.each(w.Kill, "c1", "c2")
	w.restart("clinic", w.RollbackImage)
	w.reads(resumption, "m1")
}

// onAnImageBehindC3 puts the clinic back on its snapshot, with just the friend that has been away since.
func (w *towns) onAnImageBehindC3() {
	w.each(w.Kill, "c1", "c2")
	w.lose("clinic", w.RollbackImage, func(identity.Name) { w.Start("c3") })
}

func TestAnImageAndLostKeepersMakeNoFalseExpired(t *testing.T) {
	knownissue.Expect(t, "An old image and a second fault can give a wrong answer")
	w := twoTowns(t, 1, 3, 10_000)
	w.Kill("c3")
	w.Snapshot("clinic")
	id := w.accept(due("clinic", "m1", 20*time.Second)).ID
	w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.Kill("home")
	w.seen(new(string))
	w.onAnImageBehindC3()
	w.Run(resumption)
	w.each(w.Wipe, "c1", "c2")
	w.each(w.Start, "c1", "c2", "home")
	w.Run(2 * resumption)
	if w.state(id) == "expired" {
		t.Error("a letter that was read has expired")
	}
}

func TestAnImageAndFullFriendsRepeatNothing(t *testing.T) {
	knownissue.Expect(t, "An old image and a second fault can give a wrong answer")
	w := twoTowns(t, 1, 3, 10_000)
	w.Kill("c3")
	w.leaveOnlyMarks("c1", "c2")
	w.Snapshot("clinic")
	w.write(0, "m1")
	w.within(resumption, "it to arrive", func() bool { return w.Node("clinic").Status().Mail.Unread == 1 })
	w.Kill("home")
	var cursor string
	w.seen(&cursor)
	w.Run(resumption) // until no relay has the answer any more
	w.onAnImageBehindC3()
	for range 5 { // so that the letter's new place is past the cursor
		w.try("clinic", labelled("nobody", "waits", 0))
	}
	w.Start("home")
	w.Run(2 * resumption)
	w.each(w.Start, "c1", "c2")
	w.Run(resumption)
	if again, err := w.page(&cursor); len(again) > 0 || err != nil {
		t.Errorf("the reader went on with %q, %v", again, err)
	}
}

func TestARestoredNodeWaitsForANewerFriendThatIsAway(t *testing.T) {
	knownissue.Expect(t, "A restored node lacks the mail at a newer friend until that is heard")
	w := withANewerFriend(t)
	w.become(resumption, "delivered", w.write(0, "m2")...)
	w.restoreWithoutIt()
	if read, err := w.page(new(string)); !slices.Equal(read, []string{"m1", "m2"}) {
		t.Errorf("the inbox has %q, %v", read, err)
	}
}

func TestAFriendThatDroppedTheNodeAndThenLostItsDiskCastsNoDoubt(t *testing.T) {
	knownissue.Expect(t, "A former friend that has lost a disk too makes mail under way unknown")
	w := threeFriends(t)
	w.befriends("c1", "clinic")
	w.Run(time.Hour)
	w.lose("c1", w.Wipe, func(name identity.Name) { w.Forget(name, "clinic") })
	w.Run(resumption)
	ids := w.leaves("m2")
	w.lose("clinic", w.Wipe)
	w.become(resumption, "delivered", ids...)
}

func TestARepeatDoesNotFailWithAFirstTryThatWasCancelled(t *testing.T) {
	knownissue.Expect(t, "Mail can fail before its deadline after a lost or damaged disk")
	w := twoTowns(t, 1, 1, 10_000)
	w.each(w.Kill, "h1", "clinic")
	w.Run(resumption)
	id := w.accept(keyed("clinic", "m1", 0)).ID
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.become(resumption, "unconfirmed", id)
	w.lose("home", w.Snapshot, w.Wipe, func(identity.Name) { w.Start("h1") })
	w.accept(keyed("clinic", "m1", 0))
	w.lose("home", w.Rollback)
	w.Start("clinic")
	w.become(resumption, "delivered", id)
}
