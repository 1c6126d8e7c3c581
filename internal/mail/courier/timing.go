package courier

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A timing finds when a parcel that is coming in was sealed. Each datagram gives its age as that left, which was before it came.
// A piece left after the first reply. Between those bounds the links decide, if they have dated the offer.
type timing struct {
	repliedAt        time.Duration
	earliest, latest time.Duration
	byLinks          time.Duration
}

func newTiming(now, madeAt time.Duration, offer *message) timing {
	t := timing{repliedAt: now, earliest: -wire.Never, latest: wire.Never, byLinks: wire.Never}
	if madeAt != 0 {
		t.byLinks = madeAt - offer.age
	}
	return t
}

func (t *timing) hear(cameAt time.Duration, m *message) {
	if t.latest = min(t.latest, cameAt-m.age); m.kind == kindPiece {
		t.earliest = max(t.earliest, t.repliedAt-m.age)
	}
}

func (t *timing) sealedAt() time.Duration {
	return min(max(t.earliest, t.byLinks), t.latest)
}
