package courier

import (
	"time"

	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/wire"
)

// A timing finds when a parcel that is coming in was sealed. Each datagram gives its age as that left, which was before it came.
// A piece left after the first reply. Between those bounds the two nodes' times of day decide, if they fit.
type timing struct {
	repliedAt        time.Duration
	earliest, latest time.Duration
	byDay            time.Duration
}

func newTiming(now time.Duration, today letter.Day, offer *message) timing {
	t := timing{repliedAt: now, earliest: -wire.Never, latest: wire.Never, byDay: now - offer.age}
	if today != 0 && offer.day != 0 {
		t.byDay -= today.Sub(offer.day)
	}
	return t
}

func (t *timing) hear(cameAt time.Duration, m *message) {
	if t.latest = min(t.latest, cameAt-m.age); m.kind == kindPiece {
		t.earliest = max(t.earliest, t.repliedAt-m.age)
	}
}

func (t *timing) sealedAt() time.Duration {
	if near, fits := letter.Within(t.earliest, t.latest, t.byDay); fits {
		return near
	}
	return t.latest
}
