package directory

import (
	"math/bits"
	"time"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// Word that retraces a withdrawal ends at a cut, and the node may have another way that its field is too short for.
// Only the anchor's own field leads there. So an anchor hails the members that it misses at a call of the roll: their IDs
// spread down its field, and the first relay that has a member's field asks that member to say hello.
//
// A relay takes a hail only from its strongest way up, so each passes it on once and remembers nothing.
const (
	// A member is hailed at the 1st, 2nd, 4th and so on of this many calls in a row that miss it.
	hailCalls  = 16
	mostHailed = 64 // at one call; the others wait for the next
	// A hail ends where this many landmarks are nearer than its own, or after so many hops.
	hailDistrict = 2 * relay.MaxAnchors
	hailHops     = 64
	// A relay passes on no more than this, whoever makes them up.
	hailBurst = 2 * hailDistrict
	hailGap   = rollGap / hailBurst
)

// miss counts a call of the roll for a member, and adds it to those to hail if that is due.
func (m *member) miss(id wire.ID, hailed []wire.ID) []wire.ID {
	switch due := bits.OnesCount8(m.missed+1) == 1; {
	case !m.missing:
		m.missed = 0
	case m.stamp == 0 || m.moved != (relay.Anchors{}) || m.missed == hailCalls:
	case !due:
		m.missed++
	case len(hailed) < mostHailed:
		m.missed++
		return append(hailed, id)
	}
	return hailed
}

func (w *Wayside) passHail(now time.Duration, slot int, m message) {
	up := w.relay.Fields.Currents(m.subject, nil)
	if len(up) == 0 || field.Strongest(up).Slot != slot || !m.subject.Landmark() || len(m.body)%wire.IDSize != 0 ||
		len(m.body) > mostHailed*wire.IDSize || m.number >= hailHops || !w.inDistrict(m.subject) || w.hails.Take(now, 1, hailBurst, hailGap) > 0 {
		return
	}
	hail(now, w.relay, m.subject, idsIn(m.body), m.number+1)
}

func (w *Wayside) inDistrict(landmark wire.ID) bool {
	nearer, own := 0, w.relay.Fields.Level(landmark)
	for _, level := range w.relay.Fields.Landmarks() {
		if level > own {
			nearer++
		}
	}
	return nearer < hailDistrict
}

func hail(now time.Duration, r *relay.Relay, landmark wire.ID, ids []wire.ID, hops uint64) {
	rest, fields := message{verb: verbHail, subject: landmark, number: hops}, r.Fields
	for _, id := range ids {
		if friend := r.Links.Find(id); fields.Level(id) != field.None || friend != nil && friend.State().InCircuit() {
			r.Send(now, packetOf(relay.Address{ID: id}, message{verb: verbNewTerm, subject: landmark}))
		} else {
			rest.body = wire.AppendID(rest.body, id)
		}
	}
	for l := range r.Links.All() {
		if rest.body != nil && l.State().InCircuit() && fields.FriendLevel(landmark, l.Slot) < fields.Level(landmark) && !fields.Parts(l.Slot) {
			r.SendBy(now, l.Slot, packetOf(relay.Address{ID: l.ID}, rest))
		}
	}
}
