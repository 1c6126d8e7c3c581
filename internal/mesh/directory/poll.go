package directory

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// While look-ups stand in line, a node polls its nearest landmark: which of all these names are listed? That takes two or
// three bytes a name. The answer is only a hint of which look-ups to ask first.
const (
	// A poll names a node by the first bits of its ID, and gives each as the step from the one before.
	prefixBits   = 28
	mostPolled   = mostBody / wire.IDSize // in one packet, so that its answer is one too
	pollOverhead = 60                     // bytes of a packet on a link
	pollShare    = 6                      // polls take this part of the way's rate at most

	// The first round waits, since a line of names that are up soon ends by itself.
	firstPollWait = 500 * time.Millisecond
	pollGap       = 4 * time.Second // from the start of a round to that of the next, at least

	// A poll's number has this flag until its landmark has answered one.
	wantsAnswer = 1
)

type poll struct {
	running bool
	rest    []wire.ID // of this round
	roundAt time.Duration
	dueAt   time.Duration

	landmark wire.ID // of the last poll
	answered bool

	slow       bool   // some round has been
	arrivals   uint64 // that the landmark has told of
	arrivalsAt time.Duration
}

func prefixOf(id wire.ID) uint64 { return uint64(id) >> (8*wire.IDSize - prefixBits) }

func (p *poll) begin(now time.Duration) {
	if !p.running {
		p.running, p.dueAt = true, max(p.dueAt, now+firstPollWait)
	}
}

// sendPoll sends the next packet of a round, or begins a round if one is needed.
func (l *lookups) sendPoll(now time.Duration) {
	p, near := &l.poll, l.anchoring.nearLandmarks()
	if len(near) == 0 || l.rations[hurriedClass].line.Len()+l.rations[otherClass].line.Len() == 0 {
		p.running, p.rest, p.slow = false, nil, false
		return
	}
	if p.landmark != near[0] {
		p.landmark, p.answered, p.arrivals = near[0], false, 0
	}
	if len(p.rest) == 0 {
		p.rest, p.roundAt = slices.Sorted(maps.Keys(l.open)), now
	}
	l.askArrivals(now)
	var body []byte
	for last, names := uint64(0), 0; len(p.rest) > 0 && names < mostPolled; p.rest = p.rest[1:] {
		switch q := l.open[p.rest[0]]; {
		case q == nil || q.listed:
		case q.expires <= now:
			l.close(q)
		default:
			q.absent, q.polled = q.absent || q.polled && p.answered, true
			body, last, names = binary.AppendUvarint(body, prefixOf(q.id)-last), prefixOf(q.id), names+1
		}
	}
	if body != nil {
		l.sendToPolled(now, message{verb: verbPoll, number: uint64(wire.Bit(!p.answered, wantsAnswer)), body: body})
	}
	if p.dueAt = now + l.airtime(near[0], (len(body)+pollOverhead)*pollShare); len(p.rest) == 0 {
		p.rest, p.dueAt = nil, max(p.dueAt, p.roundAt+pollGap+l.slowness(now))
	}
}

func (l *lookups) sendToPolled(now time.Duration, m message) {
	packet := packetOf(relay.Address{ID: l.poll.landmark}, m)
	packet.FromAnchors = l.anchoring.address()
	l.relay.Send(now, packet)
}

// hearPoll answers only if some name is listed, or it is asked to.
func (c *clerk) hearPoll(now time.Duration, from relay.Address, m message) bool {
	var prefixes []uint64
	in := wire.NewReader(m.body)
	for last := uint64(0); in.Len() > 0; prefixes = append(prefixes, last) {
		last += uint64(in.Int(1 << prefixBits))
	}
	if in.Err() != nil || len(prefixes) == 0 {
		return false
	}
	var listed []wire.ID
	for _, p := range c.pages {
		if c.inReach(p.landmark) {
			listed = append(listed, p.presentAmong(prefixes)...)
		}
	}
	slices.Sort(listed)
	listed = slices.Compact(listed)
	if listed != nil || m.number&wantsAnswer != 0 {
		c.sendListed(now, from, 0, listed[:min(len(listed), mostPolled)])
	}
	return true
}

// sendListed gives the count of arrivals up to the last of these, or 0 in answer to a poll.
func (v *view) sendListed(now time.Duration, to relay.Address, arrivals uint64, ids []wire.ID) {
	var body []byte
	for _, id := range ids {
		body = wire.AppendID(body, id)
	}
	v.send(now, to, message{verb: verbListed, subject: v.relay.Landmark, number: arrivals, body: body})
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

func (l *lookups) hearListed(now time.Duration, m message) bool {
	if p := &l.poll; m.subject == p.landmark {
		p.answered, p.arrivals = true, cmp.Or(m.number, p.arrivals)
	}
	if len(m.body)%wire.IDSize != 0 {
		return false
	}
	var ids []wire.ID
	for in := wire.NewReader(m.body); in.Len() > 0; {
		ids = append(ids, in.ID())
	}
	l.watch.hearWatched(now, m.subject, m.number, ids)
	for _, id := range ids {
		q := l.open[id]
		if q == nil || q.listed {
			continue
		}
		if q.listed, q.absent, q.polled, q.hurried = true, false, false, 0; !q.resting {
			l.claim(now, q)
		}
	}
	return true
}
