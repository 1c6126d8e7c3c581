package directory

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A node that waits for many names polls: which of all these names are listed? That takes two or
// three bytes a name. The answer is only a hint of which look-ups to ask first.
const (
	// A poll names a node by the first bits of its ID, and gives each as the step from the one before.
	prefixBits   = 28
	mostPolled   = mostBody / wire.IDSize // in one packet, so that its answer is one too
	pollOverhead = 60                     // bytes of a packet on a link
	pollShare    = 6                      // polls take this part of the way's rate at most

	pollGap = 4 * time.Second // between rounds

	// A poll's number has this flag if it wants an answer even when no name is listed.
	wantsAnswer = 1
	stands      = 2 // see standing.go
)

func prefixOf(id wire.ID) uint64 { return uint64(id) >> (8*wire.IDSize - prefixBits) }

func firstWith(prefix uint64) wire.ID { return wire.ID(prefix << (8*wire.IDSize - prefixBits)) }

// pollOf takes sorted IDs.
func pollOf(ids []wire.ID, flags uint64) message {
	m, last := message{verb: verbPoll, number: flags}, uint64(0)
	for _, id := range ids {
		m.body, last = binary.AppendUvarint(m.body, prefixOf(id)-last), prefixOf(id)
	}
	return m
}

// nextPolled takes one poll's worth off some sorted IDs. All of those are of one group.
func nextPolled(ids *[]wire.ID, d depth) (some []wire.ID) {
	n, g := 1, d.ofName((*ids)[0])
	for n < min(len(*ids), mostPolled) && g.has((*ids)[n]) {
		n++
	}
	some, *ids = (*ids)[:n], (*ids)[n:]
	return some
}

// hearPoll answers only if some name is listed, or it is asked to.
func (c *clerk) hearPoll(now time.Duration, from relay.Address, m message) bool {
	var prefixes []uint64
	in := wire.NewReader(m.body)
	for last := uint64(0); in.Len() > 0; prefixes = append(prefixes, last) {
		last += uint64(in.Int(1<<prefixBits - 1 - int(last)))
	}
	if in.Err() != nil || len(prefixes) == 0 {
		return false
	}
	if m.subject != 0 { // an agent has passed it on
		from = relay.Address{ID: m.subject, Anchors: m.anchors}
	}
	var listed, others []wire.ID
	for _, prefix := range prefixes {
		if id := firstWith(prefix); !c.group.has(id) || c.inStub() {
			others = append(others, id)
		}
	}
	c.agent.passPoll(now, from, others, m.number&stands)
	if c.inStub() {
		listed = c.agent.unheard.listedAmong(prefixes)
	}
	for _, p := range c.pages {
		if c.inReach(p.landmark) {
			listed = append(listed, p.presentAmong(prefixes)...)
		}
	}
	slices.Sort(listed)
	listed = slices.Compact(listed)
	if m.number&stands != 0 {
		c.letStand(now, from, prefixes, listed)
	}
	if listed != nil || m.number&wantsAnswer != 0 {
		c.sendListed(now, from, 0, listed[:min(len(listed), mostPolled)])
	}
	return true
}

// sendListed gives the count of arrivals up to the last of these, or 0 in answer to a poll.
func (c *clerk) sendListed(now time.Duration, to relay.Address, arrivals uint64, ids []wire.ID) {
	var body []byte
	for _, id := range ids {
		body = wire.AppendID(body, id)
	}
	c.send(now, to, message{verb: verbListed, subject: c.relay.Landmark, number: arrivals, body: body}.at(c.group.depth))
}

// presentAmong returns the nodes that a page lists, of those with some sorted prefixes.
func (p *page) presentAmong(prefixes []uint64) (ids []wire.ID) {
	for _, lines := range [][]line{p.former, p.lines} {
		for _, l := range lines {
			if _, polled := slices.BinarySearch(prefixes, prefixOf(l.id())); !polled {
				continue
			}
			if ids = slices.DeleteFunc(ids, func(id wire.ID) bool { return id == l.id() }); l.listing().present() {
				ids = append(ids, l.id())
			}
		}
	}
	return ids
}

func (d *Directory) hearListed(now time.Duration, m message) bool {
	if len(m.body)%wire.IDSize != 0 {
		return false
	}
	ids := idsIn(m.body)
	if d.hearDepth(now, m.depth()); d.book != nil && m.number == 0 {
		d.book.agent.hearListed(now, m.subject, ids)
	} else if d.book != nil {
		d.book.agent.hearArrivals(now, m.subject, m.number, ids)
	}
	d.watch.hearListed(now, m.subject, m.number, ids)
	return true
}
