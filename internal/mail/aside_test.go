package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

func TestAnUnconfirmedLetterSettlesBehindSlowMail(t *testing.T) {
	for _, restart := range []bool{false, true} {
		w := newWorld(t, 1, 3, line(3)...)
		a, b := w.nodes[0], w.nodes[2]
		w.filter = func(_, _ *station, d *post.Datagram) bool { return d.Class != post.Body }
		slow := a.mail(b, "slow", time.Hour)
		if w.run(time.Second); restart {
			a.restart(time.Second, func() {})
			w.run(time.Second)
		}
		short := a.mail(b, "behind it", shortLife+time.Second)
		last := a.mail(b, "last", time.Hour)
		w.run(shortLife + 25*time.Second)
		slow.expect("pending", 0)
		short.expect("expired", 0)
		w.filter = nil
		w.run(20 * time.Second)
		slow.expect("delivered", 1)
		last.expect("delivered", 1)
	}
}
