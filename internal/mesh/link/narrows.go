package link

import (
	"bytes"
	"cmp"
	"maps"
	"time"
)

// Some tunnels drop long packets without a word. So once parcels of some length have missed more often in a row than
// loss explains, all that are as long go in parts, which any IPv4 path can carry. Each part is acknowledged by itself.
// Now and then a parcel goes whole as well, and no parcel that short is split again if it arrives. A wrong guess costs only headers.
const (
	leastMTU  = 576
	partSize  = leastMTU - ipv6Headers - sealedHeader - tagSize - frameHeader - partFields
	mostParts = (MaxParcel + partSize - 1) / partSize

	longestProbeGap = time.Minute
)

// narrows is the evidence that a link drops long packets. It outlives sessions.
type narrows struct {
	misses            int    // of whole parcels that could be split, each sent after the miss before
	countAfter        uint32 // only a later packet can add to them
	shortest, longest int    // of those parcels
	probes            int    // parcels that then went both ways, and arrived only in parts
	probeAt           time.Duration
	reported          bool
}

func (n *narrows) missed(f *flight, lastSent uint32) {
	if f.size <= partSize {
		return
	}
	n.shortest, n.longest = min(cmp.Or(n.shortest, f.size), f.size), max(n.longest, f.size)
	if f.number > n.countAfter {
		n.misses, n.countAfter = n.misses+1, lastSent
	}
}

// passed takes a parcel that arrived whole.
func (n *narrows) passed(size int) {
	if size >= n.longest {
		*n = narrows{}
	} else {
		n.shortest = max(n.shortest, size+1)
	}
}

// tooLong turns true before the same misses would end the link.
func (l *Link) tooLong(size int) bool {
	n := &l.narrows
	return n.misses > 0 && size >= n.shortest && (n.reported || n.misses >= l.meter.unlikelyMisses(detourChance))
}

func (c *carried) parts() int { return (len(c.Bytes) + partSize - 1) / partSize }

// sendParts sends the parts of a parcel that have not been acknowledged.
func (l *Link) sendParts(now time.Duration, c *carried) {
	n := &l.narrows
	if n.probeAt != 0 && n.probeAt <= now {
		l.launch(now, c.whole(ackNow), c).missed = true // nothing waits for it, and its loss counts for nothing
		c.probed = true
	}
	if n.probeAt <= now {
		n.probeAt = now + min(2*l.meter.timeout()<<min(n.probes, 16), longestProbeGap)
	}
	for i := range c.parts() {
		if c.arrived>>i&1 == 0 {
			f := c.whole(ackNow)
			f.part, f.parts = byte(i), byte(c.parts())
			f.parcel = c.Bytes[i*partSize : min((i+1)*partSize, len(c.Bytes))]
			l.launch(now, f, c).part = 1 << i
		}
	}
}

// probeFailed tells the owner once chance is ruled out.
func (l *Link) probeFailed(size int) {
	n := &l.narrows
	if n.misses == 0 {
		return
	}
	n.probes, n.longest = n.probes+1, size
	if !n.reported && n.probes >= l.unlikelyMisses(deathChance) {
		n.reported = true
		l.set.troubled(l)
	}
}

// assemble keeps a part, and returns the parcel if that completes it.
func (s *session) assemble(seq uint32, f frame) []byte {
	if s.partial[seq] == nil {
		// The sender has let go of any parcel that is this far from one that it still sends.
		maps.DeleteFunc(s.partial, func(old uint32, _ *[mostParts][]byte) bool { return max(old, seq)-min(old, seq) >= parcelSpan })
		if s.partial == nil {
			s.partial = map[uint32]*[mostParts][]byte{}
		}
		s.partial[seq] = new([mostParts][]byte)
	}
	parts := s.partial[seq][:f.parts]
	parts[f.part] = bytes.Clone(f.parcel)
	for _, part := range parts {
		if part == nil {
			return nil
		}
	}
	return bytes.Join(parts, nil)
}
