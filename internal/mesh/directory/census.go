package directory

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A node is cut off if it reaches at most half as many nodes as it has known. Many landmarks show that number by their ranks.
// Few are too rough a sample: one home that is switched off could pass for a third of the network. A landmark then counts
// the names in its book.
const (
	// Books follow a change of the fields within this time, so it is asked at each check until then.
	booksFollow = 30 * time.Second
	// censusGap covers the changes that no field of this node shows.
	censusGap   = 2 * time.Minute
	censusBytes = 250 // with its answer and their acknowledgements
	censusShare = 200 // of a slow way
	// A network that stays small for this long has shrunk.
	usualMemory = 30 * 24 * time.Hour
	// That time is saved this often, so restarts do not begin it afresh.
	smallStep = 6 * time.Hour
	// A count that has not been renewed for this long says nothing of the present.
	countLife = 3 * censusGap

	// usualFile lets a node that restarts in a town that is cut off say so. It is written when the network's size changes notably.
	usualFile = "usual"
	// After a start, fields take up to this long to show all that is in reach.
	fieldsFill = time.Minute
)

// Reach is about how many nodes are joined to this one. It is the zero value if the node cannot tell.
type Reach struct {
	Nodes, Usual int
	CutAt        time.Duration // about when it was cut off, if it is
	// OrEarlier says that the node did not see the cut begin, as when it was off.
	OrEarlier bool
}

// CutOff reports whether most of the network is out of reach.
func (r Reach) CutOff() bool { return r.Nodes > 0 && 2*r.Nodes <= r.Usual }

type census struct {
	Reach
	fields             uint64 // a digest
	changedAt, askedAt time.Duration
	asked              wire.ID // the landmark that has yet to answer
	countedAt          time.Duration
	wholeUntil         time.Duration // a cut that is found by then was seen to begin
	saved              int           // of Usual
	recallAt           time.Duration // when that counts
	smallSteps         int           // for which the network has been small, as saved
	earlierSteps       int           // those of earlier runs
}

func (d *Directory) resumeCensus(now time.Duration) {
	in := wire.NewReader(d.cache.Load(usualFile))
	usual, steps := in.Int(largestSize), 0
	if in.Len() > 0 {
		steps = in.Int(int(usualMemory / smallStep))
	}
	if c := &d.census; in.Close() == nil {
		c.saved, c.smallSteps, c.earlierSteps = usual, steps, steps
	}
	d.census.recallAt = now + fieldsFill
}

// Reach is what CheckReach has last found.
func (d *Directory) Reach() Reach { return d.census.Reach }

// CheckReach is to be called every few seconds, by a driver that shows the Reach to someone. Nothing else depends on it.
func (d *Directory) CheckReach(now time.Duration) {
	c, near := &d.census, d.anchoring.nearLandmarks()
	if fields := d.digest + uint64(d.relay.Fields.Len()); fields != c.fields {
		c.fields, c.changedAt = fields, now
	}
	if c.recall(now); now >= c.countedAt+countLife {
		c.Nodes = 0
	}
	switch {
	case d.inStub(): // slow radios lead out, and it hears only a few landmarks
		c.Nodes = 0
	case len(d.ranked) >= sizeSample:
		d.noteReach(now, int(estimateSize(d.ranked)))
	case len(near) == 0:
	case now >= c.askedAt+d.airtime(near[0], censusBytes*censusShare) && (c.askedAt < c.changedAt+booksFollow || now >= c.askedAt+censusGap):
		if c.asked == near[0] { // it may run v0.6
			near = near[min(1, len(near)-1):]
		}
		c.asked, c.askedAt = near[0], now
		d.anchoring.ask(now, c.asked, message{verb: verbCensus})
	}
}

// recall lets the saved size count, once the fields have had time to fill.
func (c *census) recall(now time.Duration) {
	if now >= c.recallAt {
		c.Usual, c.recallAt = max(c.Usual, c.saved), wire.Never
	}
}

func (d *Directory) noteReach(now time.Duration, reached int) {
	c := &d.census
	if c.countedAt = now; !c.CutOff() { // if it now is, that most likely began as the fields changed
		c.CutAt, c.OrEarlier = max(c.changedAt, now-booksFollow), now >= c.wholeUntil
	}
	steps := c.earlierSteps + int((now-c.CutAt)/smallStep)
	recalled := c.recallAt == wire.Never
	if c.Nodes = reached; reached > c.Usual || steps >= int(usualMemory/smallStep) {
		c.Usual = reached
	}
	if recalled && !c.CutOff() {
		steps, c.earlierSteps = 0, 0
	}
	if !c.CutOff() && 2*reached > c.saved {
		c.wholeUntil = now + censusGap + booksFollow
	}
	if grown := float64(c.Usual) > notableGrowth*float64(c.saved); grown || recalled && (c.Usual < c.saved || steps != c.smallSteps) {
		c.saved, c.smallSteps = c.Usual, steps
		d.cache.Save(usualFile, binary.AppendUvarint(binary.AppendUvarint(nil, uint64(c.saved)), uint64(steps)))
	}
}

func (d *Directory) hearCount(now time.Duration, m message) {
	if c := &d.census; m.subject == c.asked && m.number > 0 {
		c.asked = 0
		d.noteReach(now, int(min(m.number, largestSize)))
	}
}

// answerCensus is silent while the book is being filled, or is that of a large network, whose nodes need not ask.
func (b *book) answerCensus(now time.Duration, to relay.Address) {
	if b.inStub() || len(b.ranked) >= 2*sizeSample || !b.copier.bookFilled() {
		return
	}
	listed := map[wire.ID]bool{b.id: true}
	for _, p := range b.pages {
		if b.inReach(p.landmark) {
			for _, l := range p.latestLines() {
				if l.listing().present() {
					listed[l.id()] = true
				}
			}
		}
	}
	b.send(now, to, message{verb: verbCount, subject: b.relay.Landmark, number: uint64(len(listed)) << b.group.depth})
}
