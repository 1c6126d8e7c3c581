package link

import (
	"bytes"
	"maps"
	"slices"
	"time"
)

// A parcel that is too long for its way goes in equal parts, each of which is acknowledged by itself. Every version takes
// coarseParts of them. More go only to a friend that has said that it takes them.
const (
	// LeastMTU is the shortest limit on packets with which a link works.
	LeastMTU = 200

	framing     = sealedHeader + tagSize + frameHeader + max(partFields, clockFields)
	coarseParts = 3
	coarsePart  = MaxParcel / coarseParts
	finePart    = LeastMTU - framing
	fineParts   = (MaxParcel + finePart - 1) / finePart
	// longestPart is that of the last release, whose parts were not equal.
	longestPart = 492
)

func partsOf(size, each int) byte { return byte((size + each - 1) / each) }

// split decides on the number of a parcel's parts. That never falls, and only once is it from 2 to coarseParts. So the
// receiver can tell which parts belong together, even one of the last release.
func (l *Link) split(c *carried) {
	s, size := l.session, len(c.Bytes)
	parts := partsOf(size, coarsePart)
	switch {
	case parts == 1:
		parts = partsOf(size, finePart)
	case !l.tooLong(len(c.part(0, parts).parcel)):
	case s.takesFine:
		parts = max(coarseParts+1, partsOf(size, finePart))
	default:
		s.tellsFine, s.pingOwed = true, true
		l.wake()
	}
	if parts > c.parts {
		c.parts, c.arrived = parts, 0
	}
}

// part makes the frame of one. None is longer than the first.
func (c *carried) part(i, of byte) frame {
	f, each := c.whole(ackNow), (len(c.Bytes)+int(of)-1)/int(of)
	f.part, f.parts, f.parcel = i, of, c.Bytes[int(i)*each:min(int(i+1)*each, len(c.Bytes))]
	return f
}

// sendParts sends the parts of a parcel that have not been acknowledged, as far as there is airtime.
func (l *Link) sendParts(now time.Duration, c *carried) {
	l.split(c)
	l.probe(now, c)
	resumed := c.held
	c.held = false
	for i := range c.parts {
		flying := func(f flight) bool {
			return f.parcel == c && f.part == i && f.parts == c.parts && f.number > c.sentAfter && (!f.missed || f.unproven)
		}
		if c.arrived>>i&1 != 0 || resumed && slices.ContainsFunc(l.session.flights, flying) {
			continue
		}
		if l.frameWait(now, len(c.part(i, c.parts).parcel)) > 0 {
			c.resend, c.held = true, true
			return
		}
		l.launch(now, c.part(i, c.parts), c)
	}
}

// assemble keeps a part, and returns the parcel if that completes it. Finer parts replace coarser ones.
func (s *session) assemble(seq uint32, f frame) []byte {
	if len(s.partial[seq]) < int(f.parts) {
		// The sender has let go of any parcel that is this far from one that it still sends.
		maps.DeleteFunc(s.partial, func(old uint32, _ [][]byte) bool { return max(old, seq)-min(old, seq) >= parcelSpan })
		if s.partial == nil {
			s.partial = map[uint32][][]byte{}
		}
		s.partial[seq] = make([][]byte, f.parts)
	}
	parts := s.partial[seq]
	if len(parts) > int(f.parts) {
		return nil
	}
	parts[f.part] = bytes.Clone(f.parcel)
	for _, part := range parts {
		if part == nil {
			return nil
		}
	}
	return bytes.Join(parts, nil)
}
