package directory

import (
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A glance is a look-up for one who asks about every name of the network. It is asked once, behind mail, and leaves no trace
// at either end: so it pushes no real asker out of a landmark's memory, and no correspondent out of the post's.
const (
	// glancing is a flag of a look-up. The answer has it too, unless that is from v0.6.
	glancing = 128
	// ownWord is a flag of each answer that a node gives about itself, whatever the question was. v0.6 never sets it.
	ownWord = 64

	glancedAt   = 8   // landmarks of a group
	glanceBytes = 500 // with its answer and their acknowledgements
	glanceShare = 40  // of a slow way; the questions that follow have their own
)

func (v *view) ifItself(subject wire.ID) uint64 { return uint64(wire.Bit(subject == v.id, ownWord)) }

// A Sight is the answer to a glance.
type Sight struct {
	Finding        // with a record only if it is genuine
	Itself    bool // the node has answered, and no landmark for it
	OfEarlier bool // and it runs v0.6 or earlier
	Congested bool
}

// A Glancer is told of sights.
type Glancer interface {
	// Glancing reports whether it waits for word of a node.
	Glancing(id wire.ID) bool
	Sighted(now time.Duration, s Sight)
}

// Glance asks about a node, and returns whom. That is the near landmark with the fewest glances under way, since the links of any
// one would limit the whole. Tries count from 0. It also says how long to wait for the answer, and before the next glance.
func (d *Directory) Glance(now time.Duration, id wire.ID, try int, underWay map[wire.ID]int) (asked wire.ID, wait, pause time.Duration) {
	near := d.anchoring.allHolders(d.groupOf(id))
	if len(near) == 0 || d.inStub() {
		near = d.askable(id)
	}
	if len(near) == 0 || d.Near(id) && (try%2 == 1) != d.inStub() {
		return id, d.Probe(now, relay.Address{ID: id}), 0
	}
	asked = near[0]
	for i := range min(len(near), glancedAt) {
		if other := near[(i+try)%min(len(near), glancedAt)]; !d.crowded(other) && (i == 0 || underWay[other] < underWay[asked]) {
			asked = other
		}
	}
	way := asked
	if d.inStub() {
		way = d.world.Exit
	}
	if d.relay.Fields.Limit(way).Thin > field.MostRoomy {
		pause = d.airtime(way, glanceBytes*glanceShare)
	}
	d.glance(now, relay.Address{ID: asked}, id)
	return asked, 2*firstLookWait + d.roundTrip(way) + d.gateWait(way, 0) + d.slowness(now), pause
}

// Near reports whether a node can be asked itself, with no anchors and at little cost. A stub does that first, as its landmarks may have to ask outside.
func (d *Directory) Near(id wire.ID) bool {
	return d.relay.Reaches(relay.Address{ID: id}) && !d.crowded(id)
}

// Probe glances at a node by asking the node itself. It returns how long to wait for the answer.
func (d *Directory) Probe(now time.Duration, node relay.Address) (wait time.Duration) {
	d.glance(now, node, node.ID)
	return d.Patience(now, node)
}

// Patience is a generous time for an answer from a node, as far as the way to it is known.
func (d *Directory) Patience(now time.Duration, node relay.Address) time.Duration {
	return time.Second + min(2*d.relay.Travel(node), 20*time.Second) + d.slowness(now)
}

func (d *Directory) glance(now time.Duration, to relay.Address, about wire.ID) {
	p := packetOf(to, message{verb: verbLookUp, subject: about, number: glancing | absence})
	p.FromAnchors = d.Anchors()
	d.relay.Send(now, p)
}

func (c *clerk) answerGlance(now time.Duration, from relay.Address, id wire.ID) {
	e := c.entry(id, false)
	if !e.present {
		e = entry{}
	} else if e.record == nil || e.outdated {
		c.seek(now, id, e)
	}
	c.sendFound(now, from, id, e, glancing)
}

// sighted takes an answer that a glancer waits for. It reports whether nobody else may want it.
func (d *Directory) sighted(now time.Duration, p *relay.Packet, m message) bool {
	if d.Glancer == nil || m.number&ridden != 0 || !d.Glancer.Glancing(m.subject) {
		return m.number&glancing != 0
	}
	s := Sight{Itself: p.From == m.subject, OfEarlier: p.From == m.subject && m.number&ownWord == 0, Congested: p.Congested}
	s.Address, s.Absent = relay.Address{ID: m.subject, Anchors: m.anchors}, m.number&absence != 0
	if record, ok := d.checkRecord(m.subject, m.body); ok {
		s.Record = record
	}
	d.Glancer.Sighted(now, s)
	return m.number&glancing != 0 || d.open[m.subject] == nil && (d.book == nil || d.book.agent.inquiries[m.subject] == nil)
}
