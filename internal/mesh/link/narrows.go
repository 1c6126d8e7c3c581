package link

import (
	"cmp"
	"time"
)

// Some tunnels and radios drop long packets without a word. So once parcels of some length have missed more often in a row than
// loss explains, all that are as long go in parts, and in finer ones if those miss too. Now and then the next longer
// form goes as well, and nothing that short is split again if it arrives. A wrong guess costs headers, and more tries where packets are lost.
const longestProbeGap = time.Minute

// narrows is the evidence that a link drops long packets, for each way to split them. It outlives sessions.
type narrows struct {
	coarse narrow // of flights that are longer than a coarse part
	fine   narrow // of others that are longer than a fine one
}

type narrow struct {
	misses            int    // each of a flight that was sent after the miss before
	countAfter        uint32 // only a later packet can add to them
	shortest, longest int    // of those flights
	probes            int    // parcels that then went both ways, and arrived only in the shorter
	probeAt           time.Duration
	reported          bool
}

// of returns the evidence about flights of that size.
func (n *narrows) of(size int) *narrow {
	if size > coarsePart {
		return &n.coarse
	}
	return &n.fine
}

func (n *narrows) newSession() { n.coarse.countAfter, n.fine.countAfter = 0, 0 }

func (n *narrows) missed(f *flight, lastSent uint32) {
	if f.size <= finePart {
		return
	}
	e := n.of(f.size)
	e.shortest, e.longest = min(cmp.Or(e.shortest, f.size), f.size), max(e.longest, f.size)
	if f.number > e.countAfter {
		e.misses, e.countAfter = e.misses+1, lastSent
	}
}

// doubt forgets misses that have yet to be borne out, since flights have turned out to be only late.
func (n *narrows) doubt() {
	for _, e := range [...]*narrow{&n.coarse, &n.fine} {
		if e.probes == 0 {
			*e = narrow{}
		}
	}
}

// passed takes a flight that arrived.
func (n *narrows) passed(size int) {
	for _, e := range [...]*narrow{&n.coarse, &n.fine} {
		if size >= e.longest {
			*e = narrow{}
		} else {
			e.shortest = max(e.shortest, size+1)
		}
	}
}

// reported is the size of flights that are known not to arrive, or 0.
func (n *narrows) reported() int {
	for _, e := range [...]*narrow{&n.fine, &n.coarse} {
		if e.reported {
			return e.longest
		}
	}
	return 0
}

// fits reports whether the transport takes a flight of that size.
func (l *Link) fits(size int) bool { return min(size+framing, MaxPacket) <= l.address.Transport().MTU }

// tooLong turns true before the same misses would end the link. The meter underrates the loss of a ruined one.
func (l *Link) tooLong(size int) bool {
	n, unlikely := l.narrows.of(size), mostMisses
	if n.misses > 0 && !l.Ruined() && !l.onPairsChannel() { // there misses come in a row while the two collide
		unlikely = l.meter.unlikelyMisses(detourChance)
	}
	return !l.fits(size) || n.misses > 0 && size >= n.shortest && (n.reported || n.misses >= unlikely)
}

// probe sends a parcel's next longer form, if that is due. Nothing waits for it, and its loss counts for nothing.
func (l *Link) probe(now time.Duration, c *carried) {
	f := c.whole(ackNow)
	if c.parts > coarseParts {
		f = c.part(0, partsOf(len(c.Bytes), coarsePart))
	}
	n := l.narrows.of(len(f.parcel))
	if n.probeAt > now || !l.fits(len(f.parcel)) {
		return
	}
	if n.probeAt != 0 {
		l.launch(now, f, c).missed = true
		c.probed = len(f.parcel)
	}
	n.probeAt = now + min(2*l.meter.timeout()<<min(n.probes, 16), longestProbeGap)
}

// probeFailed tells the owner once chance is ruled out.
func (l *Link) probeFailed(size int) {
	n := l.narrows.of(size)
	if n.misses == 0 {
		return
	}
	n.probes, n.longest = n.probes+1, size
	if !n.reported && n.probes >= l.unlikelyMisses(deathChance) {
		n.reported = true
		l.set.troubled(l)
	}
}
