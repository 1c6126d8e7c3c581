package node_test

import (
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

func TestACancelIsNotShownBeforeItHasACopy(t *testing.T) {
	w := twoTowns(t, 1, 1, 32)
	w.Kill("clinic")
	id := w.write(0, "m1")[0]
	w.holdUpCopies(labelled("clinic", "m2", mail.MaxBody))
	w.Do("home", func(n *node.Node, now time.Duration) { n.Cancel(now, id, func(mail.Outcome, error) {}) })
	w.Run(time.Second)
	shown := w.state(id)
	w.lose("home", w.Wipe)
	w.become(resumption, shown, id)
}
