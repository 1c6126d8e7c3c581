package relay

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A date is [Packet.MadeAt] on a link: the low bits of the milliseconds, by the clock of the end that sends it.
const (
	dateSize  = 1 + 3
	dateRound = 1 << 24 * time.Millisecond
)

// dateSize is 0 for a packet that has no date, or no room for it.
func (p *Packet) dateSize() int {
	if p.MadeAt == 0 || len(p.Payload)+len(p.deadEnds)*deadEndSize+dateSize > MaxPayload {
		return 0
	}
	return dateSize
}

func (p *Packet) appendDate(b []byte) []byte {
	if p.dateSize() == 0 {
		return b
	}
	ms := p.MadeAt.Round(time.Millisecond).Milliseconds()
	return append(b, optionDate, byte(ms>>16), byte(ms>>8), byte(ms))
}

// readDate never returns 0.
func readDate(in *wire.Reader) time.Duration {
	return dateRound + (time.Duration(in.Byte())<<16|time.Duration(in.Uint16()))*time.Millisecond
}

// redate moves a date that has just been read onto this node's clock. See [link.Link.Ahead].
func (p *Packet) redate(now, ahead time.Duration, known bool) {
	age := now + ahead - p.MadeAt
	if p.MadeAt = 0; known {
		p.MadeAt = cmp.Or(now-(age-age.Round(dateRound)), 1)
	}
}

// saferBound is the one that can make no letter too old. So a body is taken to be as young as it can be. An answer is taken
// to be as old, since the rest of its round trip counts for its letter's age.
func (p *Packet) saferBound(least, most time.Duration) time.Duration {
	if p.Kind == Body {
		return least
	}
	return most
}
