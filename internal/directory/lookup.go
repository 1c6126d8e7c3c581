package directory

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/field"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A look-up asks the nearest source first: the node itself if its field reaches here, or else its nearest home.
// If that is late it asks all the others, and after that one home at a time, ever more slowly.
const (
	// LookUpLife is how long a look-up goes on after it was last asked for.
	LookUpLife = 20 * time.Second

	hedgeSlack    = 30 * time.Millisecond
	firstLookWait = 300 * time.Millisecond
	patientWait   = 3 * time.Second // the least, while answers tell of congestion
	lastLookWait  = 8 * time.Second
	// When landmarks come or go, or this node gets an address, slow look-ups start again within this time.
	lookAgainWithin = 2 * time.Second
	eagerRounds     = 2 // that ask every home
	mostLookups     = 4096
)

type lookup struct {
	id      wire.ID
	hint    relay.Anchors
	round   int
	hurried int // rounds that come sooner, since a new home gets its records over some seconds
	nextAt  time.Duration
	expires time.Duration
}

type lookups struct {
	open         []lookup // by ID
	dueAt        time.Duration
	view         uint64
	patientUntil time.Duration
}

func (l *lookups) search(id wire.ID) (int, bool) {
	return slices.BinarySearchFunc(l.open, id, func(q lookup, id wire.ID) int { return cmp.Compare(q.id, id) })
}

// LookUp starts to fetch a node's record, unless that is under way. Anchors, if given, let the node itself be asked.
func (d *Directory) LookUp(now time.Duration, node relay.Address) {
	l := &d.lookups
	i, ok := l.search(node.ID)
	if !ok {
		if len(l.open) >= mostLookups {
			return
		}
		if node.Anchors == (relay.Anchors{}) {
			node.Anchors[0] = d.roll.near[node.ID]
		}
		l.open = slices.Insert(l.open, i, lookup{id: node.ID, hint: node.Anchors})
		d.ask(now, &l.open[i])
	}
	l.open[i].expires = now + LookUpLife
	l.dueAt = min(l.dueAt, l.open[i].nextAt)
}

func (d *Directory) ask(now time.Duration, q *lookup) {
	sources := make([]relay.Address, 0, 1+homes)
	for _, home := range d.nearestHomes(q.id) {
		// With no address, an answer can come only from where this node's own field reaches.
		if d.addressable() || d.distance(home) < d.anchoring.reach {
			sources = append(sources, relay.Address{ID: home})
		}
	}
	wait := min(firstLookWait<<min(q.round, 5), lastLookWait)
	if q.hurried > 0 {
		wait, q.hurried = min(wait, patientWait), q.hurried-1
	}
	switch {
	case len(sources) == 0:
	case q.round == 0:
		wait = d.roundTrip(sources[0].ID) + hedgeSlack
	default:
		wait = max(wait, d.roundTrip(sources[len(sources)-1].ID))
	}
	if now < d.lookups.patientUntil { // a slow answer is only queued, and asking others would add to the queue
		wait = max(wait, patientWait)
	}
	if q.round > eagerRounds && len(sources) > 0 {
		sources = sources[q.round%len(sources):][:1]
	}
	if itself := (relay.Address{ID: q.id, Anchors: q.hint}); d.relay.Reaches(itself) {
		sources = slices.Insert(sources, 0, itself)
		if q.round == 0 && d.relay.Fields.Level(q.id) != field.None { // it is about as near as this node's anchors
			wait = min(wait, 2*d.anchoring.reach.Travel()+hedgeSlack)
		}
	}
	if q.round == 0 {
		sources = sources[:min(1, len(sources))]
	}
	for _, to := range sources {
		d.send(now, to, message{verb: verbLookUp, subject: q.id, anchors: d.Anchors()})
	}
	q.round, q.nextAt = q.round+1, now+wait
}

// lookAgain hurries the look-ups if what they depend on has changed, so that they need not poll.
func (d *Directory) lookAgain(now time.Duration) {
	l, view := &d.lookups, d.Digest()
	if d.addressable() {
		view++
	}
	if view == l.view {
		return
	}
	l.view = view
	for i := range l.open {
		q := &l.open[i]
		if q.hurried = homes; q.nextAt > now+lookAgainWithin {
			q.nextAt = now + d.jitter(lookAgainWithin)
			l.dueAt = min(l.dueAt, q.nextAt)
		}
	}
}

func (d *Directory) chaseLookups(now time.Duration) {
	l := &d.lookups
	l.open, l.dueAt = slices.DeleteFunc(l.open, func(q lookup) bool { return q.expires <= now }), wire.Never
	for i := range l.open {
		if l.open[i].nextAt <= now {
			d.ask(now, &l.open[i])
		}
		l.dueAt = min(l.dueAt, l.open[i].nextAt)
	}
}

func (d *Directory) hearFound(now time.Duration, m message, congested bool) bool {
	i, ok := d.lookups.search(m.subject)
	if !ok {
		return true // the slower answer to a hedged look-up
	}
	record, err := parseRecord(m.record)
	if err != nil || record.Certificate.Name.ID() != m.subject || !record.genuine(d.self.Authority) {
		return false
	}
	// A home that has been cut off from the node may hold anchors that are long dead. Another may know better.
	if d.relay.Reaches(relay.Address{ID: m.subject, Anchors: record.Anchors}) {
		d.lookups.open = slices.Delete(d.lookups.open, i, i+1)
	}
	if congested {
		d.lookups.patientUntil = now + patientWait
	}
	d.found(now, m.subject, record, congested)
	return true
}
