package directory

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A look-up asks the nearest source first: the node itself if its field reaches here, or else its nearest home,
// spare or not. If that is late it asks the three homes in turn, ever more slowly. An answer is three times the size of its question.
const (
	// LookUpLife is how long a look-up goes on after it was last asked for.
	LookUpLife = 20 * time.Second

	hedgeSlack    = 30 * time.Millisecond
	firstLookWait = 200 * time.Millisecond
	patientWait   = 3 * time.Second // the least, while answers tell of congestion
	lastLookWait  = 8 * time.Second
	// When landmarks come or go, or this node gets an address, slow look-ups start again within this time.
	lookAgainWithin = 2 * time.Second
	mostLookups     = 4096
)

type lookup struct {
	id      wire.ID
	hint    relay.Anchors
	round   int
	asked   int  // homes
	spare   bool // a spare home may still be asked
	first   int  // the place of the home to ask first
	doubt   bool // a known address has failed
	resting bool // it has been answered, and only listens for news
	hurried int  // rounds that come sooner, since a new home gets its records over some seconds
	nextAt  time.Duration
	expires time.Duration
}

type lookups struct {
	open         []lookup // by ID
	dueAt        time.Duration
	view         uint64
	patientUntil time.Duration

	mostLandmarks int           // since the last upheaval
	atUpheaval    int           // 0 before the first
	sparesAt      time.Duration // spare homes are not asked before this
}

// noteLandmarks notices an upheaval: the loss of a tenth of the landmarks, and their return. Many spare homes are then
// new and empty for some minutes, and asking one would cost a round trip.
func (l *lookups) noteLandmarks(now time.Duration, count int) {
	lost, back := 10*count < 9*l.mostLandmarks, l.atUpheaval > 0 && 9*count > 10*l.atUpheaval
	if l.mostLandmarks = max(l.mostLandmarks, count); lost || back {
		l.mostLandmarks, l.atUpheaval, l.sparesAt = count, count, now+spareLeisure
	}
}

func (l *lookups) search(id wire.ID) (int, bool) {
	return slices.BinarySearchFunc(l.open, id, func(q lookup, id wire.ID) int { return cmp.Compare(q.id, id) })
}

// LookUp starts to fetch a node's record, unless that is under way. Anchors, if given, let the node itself be asked.
func (d *Directory) LookUp(now time.Duration, node relay.Address) { d.lookUp(now, node, true) }

// Doubt is like LookUp, for a node whose known address has failed.
func (d *Directory) Doubt(now time.Duration, id wire.ID) { d.lookUp(now, relay.Address{ID: id}, false) }

func (d *Directory) lookUp(now time.Duration, node relay.Address, spare bool) {
	l := &d.lookups
	i, ok := l.search(node.ID)
	if ok && l.open[i].resting {
		l.open, ok = slices.Delete(l.open, i, i+1), false
	}
	if !ok {
		if len(l.open) >= mostLookups {
			return
		}
		if node.Anchors == (relay.Anchors{}) {
			node.Anchors[0] = d.roll.near[node.ID]
		}
		l.open = slices.Insert(l.open, i, lookup{id: node.ID, hint: node.Anchors, spare: spare, doubt: !spare})
		if !spare { // the nearest home may be the one that is behind
			l.open[i].first = d.random.IntN(homes)
		}
		d.ask(now, &l.open[i])
	}
	l.open[i].expires = now + LookUpLife
	l.dueAt = min(l.dueAt, l.open[i].nextAt)
}

func (d *Directory) ask(now time.Duration, q *lookup) {
	question := message{verb: verbLookUp, subject: q.id, anchors: d.Anchors()}
	if q.doubt || q.round > 0 {
		question.version = wantsNews
	}
	wait := min(firstLookWait<<min(q.round, 6), lastLookWait)
	if q.hurried > 0 {
		wait, q.hurried = min(wait, patientWait), q.hurried-1
	}
	itself := relay.Address{ID: q.id, Anchors: q.hint}
	direct := d.relay.Reaches(itself)
	if direct {
		d.send(now, itself, question)
	}
	// With no address, an answer can come only from where this node's own field reaches.
	homes, spares := d.nearestHomes(q.id)
	homes = slices.DeleteFunc(homes, func(home wire.ID) bool { return !d.addressable() && d.distance(home) >= d.anchoring.reach })
	switch {
	case direct && q.round == 0: // it is about as near as this node's anchors
		wait = 2*d.anchoring.reach.Travel() + hedgeSlack
	case q.spare && now >= d.lookups.sparesAt && len(spares) > 0 && len(homes) > 0 && d.distance(spares[0]) < d.distance(homes[0]):
		d.send(now, relay.Address{ID: spares[0]}, question)
		wait, q.spare = d.roundTrip(spares[0])+hedgeSlack, false
		if d.small() {
			wait = min(wait, firstLookWait)
		}
	case len(homes) > 0:
		q.spare = false
		home := homes[(q.first+q.asked)%len(homes)]
		d.send(now, relay.Address{ID: home}, question)
		if q.asked++; q.asked == 1 {
			wait = 0
		}
		patience := d.roundTrip(home) + hedgeSlack
		if q.asked < len(homes) && d.small() { // a far home that lacks the record must not hold up the others
			patience = min(patience, firstLookWait)
		}
		wait = max(wait, patience)
	}
	if now < d.lookups.patientUntil { // a slow answer is only queued, and asking again would add to the queue
		wait = max(wait, patientWait)
	}
	q.round, q.nextAt = q.round+1, now+wait+d.slowness(now)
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
		if q.hurried = homes; !q.resting && q.nextAt > now+lookAgainWithin {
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
	if !ok || d.lookups.open[i].resting && m.version != isNews {
		return true // the slower answer to a hedged look-up
	}
	record, err := parseRecord(m.record)
	if err != nil || record.Certificate.Name.ID() != m.subject || !record.genuine(d.self.Authority) {
		return false
	}
	// A home that has been cut off from the node may hold anchors that are long dead. Another may know better.
	switch q := &d.lookups.open[i]; {
	case !d.relay.Reaches(relay.Address{ID: m.subject, Anchors: record.Anchors}):
	case q.doubt && m.version != isNews:
		q.resting, q.nextAt = true, q.expires
	default:
		d.lookups.open = slices.Delete(d.lookups.open, i, i+1)
	}
	if congested {
		d.lookups.patientUntil = now + patientWait
	}
	d.found(now, m.subject, record, congested)
	return true
}
