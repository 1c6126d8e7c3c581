package copies

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/stream"
)

// copiesAsked counts those of one batch over 15 s, among twelve friends of whom none syncs it.
func copiesAsked(t *testing.T, linksCarry bool) (asked int, jammed bool) {
	const size = 16_000
	s := newCopyScript(t)
	for _, name := range "abcdefghijkl" {
		s.befriend(identity.Name(name), 20*ms, 250)
	}
	for s.write(size); s.now < 15*time.Second; s.now += 50 * ms {
		s.watch(s.now)
		for _, r := range s.plan(s.now) {
			if r.batch == nil {
				continue
			}
			if r.end, asked = r.to.stream.Write(make([]byte, size)), asked+1; linksCarry {
				r.to.stream.Receive(s.now, stream.Segment{Ack: r.end})
			}
		}
	}
	return asked, s.Jammed(s.now)
}

// A third pair of friends is tried before the second is a second late.
func TestLateCopiesAreNotAskedOfEveryFriendIfAllLinksAreBehind(t *testing.T) {
	if asked, jammed := copiesAsked(t, false); asked > 3*copies || !jammed {
		t.Errorf("%d copies were asked for, and Jammed is %t", asked, jammed)
	}
}

func TestSlowDisksAreNoJam(t *testing.T) {
	if asked, jammed := copiesAsked(t, true); asked != 12 || jammed {
		t.Errorf("%d copies were asked for, and Jammed is %t", asked, jammed)
	}
}
