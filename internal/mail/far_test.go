package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// farWorld is a line with a round trip of about 8 s. Its first node has three more friends, the last nodes.
func farWorld(t *testing.T) (w *world, to, sender *station) {
	const length = farHops + 6
	w = newWorld(t, 1, length+3, append(line(length), [][2]int{{0, length}, {0, length + 1}, {0, length + 2}}...)...)
	w.delay = 110 * ms
	return w, w.nodes[0], w.nodes[length-1]
}

func TestAFarSenderRenamesOnceThoughTheFriendsComeBackMeanwhile(t *testing.T) {
	w, to, sender := farWorld(t)
	to.reachOnly(to.friends[:2]...) // its keepers
	w.run(10 * time.Second)
	named := map[era]bool{}
	w.filter = func(from, _ *station, d *post.Datagram) bool {
		if q, err := decodeRequest(d.Payload); err == nil && from == sender && isMail(d) {
			named[q.era] = true
		}
		return true
	}
	m := sender.mail(to, "far", time.Hour)
	w.runUntil(func() bool { return to.box.current.hidden() })
	w.run(time.Second)
	to.reachOnly(to.friends...)
	w.run(2 * time.Minute)
	if m.expect("delivered", 1); len(named) != 2 || !to.box.current.plain() {
		t.Errorf("the letter named %d eras, and the last is plain: %v", len(named), to.box.current.plain())
	}
}

func TestOneEarlyNoticeDoesNotChokeALongPath(t *testing.T) {
	w, to, sender := farWorld(t)
	m := sender.mail(to, string(make([]byte, 15*pieceSize)), time.Hour)
	w.run(2 * time.Second)
	sender.do(func() { sender.box.Delayed(w.now, to.name, time.Second) })
	w.run(14 * time.Second)
	if m.arrivals() != 1 {
		t.Error("it has not arrived after two round trips")
	}
}
