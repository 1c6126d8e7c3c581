package mail

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/post"
)

// streamFor has a offer five letters a second to b, and calls each after every offer.
func streamFor(w *world, a, b *station, d time.Duration, each func()) (accepted []*sending, refused int) {
	for range d / (200 * ms) {
		if m := a.mail(b, "stream", time.Hour); m.err == nil {
			accepted = append(accepted, m)
		} else {
			refused++
		}
		a.do(each)
		w.run(200 * ms)
	}
	return accepted, refused
}

func TestWhatAPausedSenderAcceptsArrivesInTime(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b := w.nodes[0], w.nodes[2]
	var longest time.Duration
	accepted, refused := streamFor(w, a, b, time.Minute, func() {
		p := a.box.peers[b.name]
		if p.asked, p.askedAt = mostAsked, w.now; p.head() != nil {
			longest = max(longest, w.now-p.head().offeredAt())
		}
	})
	if longest > 30*time.Second || refused == 0 || len(accepted) < 45 {
		t.Errorf("%d were accepted and %d refused, and one waited for %v", len(accepted), refused, longest)
	}
}

func TestAMomentOfLongPausesRefusesNothing(t *testing.T) {
	w := newWorld(t, 1, 3, line(3)...)
	a, b := w.nodes[0], w.nodes[2]
	refusedAt := func(asked, d time.Duration) int {
		_, refused := streamFor(w, a, b, d, func() {
			p := a.box.peers[b.name]
			p.asked, p.askedAt, p.leastRTT = asked, w.now, stampStep // so it pauses for an eighth of that
		})
		return refused
	}
	if refused := refusedAt(mostAsked/4, 14*time.Second) + refusedAt(mostAsked, 1400*ms); refused > 0 {
		t.Errorf("%d offers were refused", refused)
	}
	if refusedAt(mostAsked, 2*time.Second) == 0 {
		t.Error("lasting pauses refuse nothing either")
	}
}

func TestANearSenderRidesOutTheOnsetOfAThrong(t *testing.T) {
	for name, c := range map[string]struct {
		swamped bool
		stall   time.Duration
		refused bool
	}{
		"among a throng from afar": {true, 12 * time.Second, false},
		"one that does not pass":   {true, 18 * time.Second, true},
		"in any other queue":       {false, 12 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, line(3)...)
			a, b := w.nodes[0], w.nodes[2]
			streamFor(w, a, b, time.Second, func() {})
			until := w.now + c.stall
			w.filter = func(_, to *station, d *post.Datagram) bool {
				if d.Class == post.Body {
					to.receiveAfter(max(0, until-w.now), *d)
				}
				return d.Class != post.Body
			}
			_, refused := streamFor(w, a, b, c.stall, func() {
				if a.box.Delayed(w.now, b.name, time.Second); c.swamped {
					a.box.Swamped(w.now, b.name)
				}
			})
			if refused > 0 != c.refused {
				t.Errorf("%d offers were refused", refused)
			}
		})
	}
}
