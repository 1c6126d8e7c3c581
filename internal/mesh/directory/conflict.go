package directory

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Two homes that hold one name both register it, so the books of its group get both records and find the conflict.
// Gossip spreads it from there, but stops at a node of v0.6. So an answer about such a name carries the conflict
// in place of a record, and the nodes around each home tell it. An asker on v0.6 skips that, and so learns neither key.

// mostUnchecked bounds the names that wait for a cross-check.
const mostUnchecked = 64

// compare reports a conflict if two records are of different keys.
func (v *view) compare(one, other []byte) {
	a, errA := parseRecord(one)
	b, errB := parseRecord(other)
	if errA == nil && errB == nil {
		v.relay.ReportConflict(identity.Conflict{a.Certificate, b.Certificate})
	}
}

// proving puts a name's conflict in place of the record in a message of verbFound.
func (v *view) proving(m message) message {
	if c, open := v.self.Notices.Conflict(m.subject); open && len(m.body) > 0 {
		m.verb, m.body = verbConflict, c.Append(nil)
	}
	return m
}

// hearConflict undoes that, so that the message still ends a look-up and brings anchors. The user takes no key from it.
func (v *view) hearConflict(m message) (_ message, ok bool) {
	in := wire.NewReader(m.body)
	c := identity.ReadConflict(in)
	if in.Close() != nil || c.Name().ID() != m.subject || v.relay.ReportConflict(c) != nil {
		return m, false
	}
	m.verb, m.body = verbFound, (&Record{Certificate: c[0], Era: FirstEra}).appendClaim(nil)
	return m, true
}

// A warner tells the homes of their conflicts.
type warner struct {
	told   map[warning]bool
	nextAt time.Duration
}

// A warning goes to a name by the link in a slot, or by anyWay.
type warning struct {
	id   wire.ID
	slot int
}

const anyWay = -1

// warnHomes tells each name once its field reaches here. The fields of the two homes are one, and lead to the nearer, so it takes
// the nodes around both, and each way up from a node between them. Those take turns, since a relay holds only one of equal packets.
// Only landmarks do so over a thin or loaded way. It sets no timer.
func (d *Directory) warnHomes(now time.Duration) {
	w := &d.warner
	if d.self.Notices.OpenConflicts() == 0 || now < w.nextAt {
		return
	}
	if w.nextAt = now + rollGap; w.told == nil {
		w.told = map[warning]bool{}
	}
	for _, c := range d.self.Notices.Conflicts(0) {
		id := c.Name().ID()
		if id == d.id || !d.serves(id) || d.book == nil && d.relay.Fields.Limit(id) != (field.Limit{}) {
			continue
		}
		next := d.nextWarning(id)
		if w.told[next] {
			continue
		}
		w.told[next] = true
		if p := packetOf(relay.Address{ID: id}, message{verb: verbConflict, subject: id, body: c.Append(nil)}); next.slot == anyWay {
			d.relay.Send(now, p)
		} else {
			d.relay.SendBy(now, next.slot, p)
		}
	}
}

// nextWarning returns one that has not been given, if there is one.
func (d *Directory) nextWarning(id wire.ID) warning {
	next := warning{id, anyWay}
	for _, up := range d.relay.Fields.Currents(id, nil) {
		if next.slot = up.Slot; !d.warner.told[next] {
			break
		}
	}
	return next
}

// listedBy returns the landmarks in reach whose pages list a node.
func (b *book) listedBy(id wire.ID) (landmarks []wire.ID) {
	for _, p := range b.pages {
		if l, _, ok := p.latest(id); ok && l.present() && b.inReach(p.landmark) {
			landmarks = append(landmarks, p.landmark)
		}
	}
	return landmarks
}

// noteAsked has a name cross-checked, if it has as many anchors as one node can have and so may have more.
func (c *clerk) noteAsked(id wire.ID, e entry) {
	if len(e.mentions) == relay.MaxAnchors && len(c.unchecked) < mostUnchecked && !slices.Contains(c.unchecked, id) {
		c.unchecked = append(c.unchecked, id)
	}
}

// crossCheck is for the one pair of records in 63 whose stamps are equal, so that no book fetches the second. Such a name is
// on more pages than a node has anchors, as one that has just moved is too. Their nearest and farthest are asked for its record.
// Each call of the roll does so for one name at most.
func (c *clerk) crossCheck(now time.Duration) {
	for len(c.unchecked) > 0 && !c.Busy(now) {
		id := c.unchecked[0]
		c.unchecked = c.unchecked[1:]
		pages := slices.DeleteFunc(c.listedBy(id), func(landmark wire.ID) bool { return c.relay.Fields.Limit(landmark) != field.Limit{} })
		if _, open := c.self.Notices.Conflict(id); !open && len(pages) > relay.MaxAnchors {
			for _, landmark := range []wire.ID{slices.MinFunc(pages, c.byDistance), slices.MaxFunc(pages, c.byDistance)} {
				c.send(now, relay.Address{ID: landmark}, message{verb: verbSeek, subject: id})
			}
			return
		}
	}
}
