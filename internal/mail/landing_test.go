package mail

import (
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// slowKeepers returns a world in which no parcel from b reaches its keeper before release is called.
func slowKeepers(t *testing.T) (w *world, a, b *station, release func()) {
	w = newWorld(t, 1, 3, line(3)...)
	a, b = w.nodes[0], w.nodes[2]
	w.filter = func(from, _ *station, d *post.Datagram) bool { return from != b || d.Class != post.Keeping }
	return w, a, b, func() { w.filter = nil }
}

func TestMailFlowsOnceWhileReceiptsWaitForTheKeepers(t *testing.T) {
	w, a, b, release := slowKeepers(t)
	first, second := a.mail(b, strings.Repeat("1", 10_000), time.Hour), a.mail(b, strings.Repeat("2", MaxBody), time.Hour)
	w.run(3 * time.Second)
	if got, sent := b.box.Status().Received, a.box.Status(); got != 2 || sent.PieceCopies != sent.Pieces {
		t.Errorf("%d of 2 were taken, and %d pieces left %d times", got, sent.Pieces, sent.PieceCopies)
	}
	first.expect("pending", 0)
	release()
	w.run(20 * time.Second)
	first.expect("delivered", 1)
	second.expect("delivered", 1)
}

func TestWhatLandedOnALostDiskIsSentAgain(t *testing.T) {
	w, a, b, release := slowKeepers(t)
	first, second := a.mail(b, strings.Repeat("1", 10_000), time.Hour), a.mail(b, "2", time.Hour)
	w.run(2 * time.Second)
	if s := a.box.peers[b.name].streams[0]; !s.letters[1].landed() {
		t.Fatal("the letters have not landed")
	}
	b.restart(time.Second, b.wipe)
	release()
	w.run(10 * time.Second)
	first.expect("delivered", 1)
	second.expect("delivered", 1)
}

func TestASenderLeavesRoomForOthersWhileTheKeepersAreSlow(t *testing.T) {
	w, a, b, release := slowKeepers(t)
	var all []*sending
	for range 40 {
		all = append(all, a.mail(b, strings.Repeat("1", 10_000), time.Hour))
		w.run(50 * time.Millisecond)
	}
	w.run(time.Second)
	if backlog, sent := b.box.store.Backlog(), a.box.Status(); backlog > offerBacklog/2 || sent.PieceCopies != sent.Pieces {
		t.Errorf("%d bytes wait for the keepers, and %d pieces left %d times", backlog, sent.Pieces, sent.PieceCopies)
	}
	release()
	w.run(20 * time.Second)
	for _, m := range all {
		m.expect("delivered", 1)
	}
}
