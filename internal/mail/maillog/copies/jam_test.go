package copies

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/stream"
)

// Twelve friends are ready for one batch, and none of those that are asked syncs it within 15 s.
func TestOnlySlowLinksKeepLateCopiesFromFurtherFriends(t *testing.T) {
	const size, step = 16_000, 50 * ms
	for name, c := range map[string]struct {
		bytesPerStep uint64
		asked        int
		jammed       bool
	}{
		"cut links":  {0, 12, false},
		"slow links": {20, 6, true}, // a third pair is tried before the second is a second late
		"slow disks": {size, 12, false},
	} {
		s, asked := newCopyScript(t), 0
		for _, name := range "abcdefghijkl" {
			s.befriend(identity.Name(name), 20*ms, 250)
		}
		for s.write(size); s.now < 15*time.Second; s.now += step {
			s.watch(s.now)
			for _, r := range s.plan(s.now) {
				if r.batch != nil {
					r.end, asked = r.to.stream.Write(make([]byte, size)), asked+1
				}
			}
			for _, f := range s.script.friends {
				if crossed := min(c.bytesPerStep, uint64(f.stream.Unacked())); crossed > 0 {
					f.stream.Receive(s.now, stream.Segment{Ack: f.stream.Acked() + crossed})
					f.heardAt = s.now
				}
			}
		}
		if jammed := s.Jammed(s.now); asked != c.asked || jammed != c.jammed {
			t.Errorf("%s: %d copies were asked for, and Jammed is %t", name, asked, jammed)
		}
	}
}
