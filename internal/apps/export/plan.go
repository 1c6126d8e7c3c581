package export

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/apps/logbook"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

// A row with its text takes ten times the memory of its date, and a router has too little for all. So the sources are first
// read for the order of the rows, and then once more for each part of it.

// A dating is what orders the rows.
type dating struct {
	date   int64
	place  uint64 // in the log, which orders those of one second; only the plan has it
	serial uint32 // orders the rest
	dateIs wire.Accuracy
}

// learn keeps the surest date.
func (d *dating) learn(l *logbook.Line) {
	if l.Date != 0 && (d.date == 0 || l.DateIs <= d.dateIs) {
		d.date, d.dateIs = l.Date, l.DateIs
	}
}

func (d dating) compare(e dating) int {
	return cmp.Or(cmp.Compare(d.date, e.date), cmp.Compare(d.place, e.place), cmp.Compare(d.serial, e.serial))
}

// A digest stands for a key. Two that collide only land in the same part.
type digest uint64

var seed = maphash.MakeSeed()

func (k key) digest() digest { return digest(maphash.Comparable(seed, k)) }

// A plan is the first reading.
type plan struct {
	dates   map[digest]dating
	serial  uint32
	undated []digest // those that only the outcomes have
	cut     bool     // older ones of those have been left out
	page    *page    // that is being added, or nil

	lastPlace uint64 // see follow
}

func (p *plan) has(k key) bool {
	_, has := p.dates[k.digest()]
	return has
}

func (p *plan) add(k key, l *logbook.Line) {
	p.meet(k)
	d, known := p.dates[k.digest()]
	if !known {
		p.serial++
		d.serial = p.serial
	}
	d.learn(l)
	d.place = cmp.Or(l.Born.Place, d.place)
	p.dates[k.digest()] = d
}

// follow puts a message of the conversations behind the one before it, unless its own place is known. A lost disk takes the logbook's.
func (p *plan) follow(k key) {
	d := p.dates[k.digest()]
	d.place = cmp.Or(d.place, p.lastPlace)
	p.dates[k.digest()], p.lastPlace = d, d.place
}

// addUndated keeps the newest.
func (p *plan) addUndated(k key, most int) {
	p.add(k, &logbook.Line{})
	if p.undated = append(p.undated, k.digest()); len(p.undated) > most {
		delete(p.dates, p.undated[0])
		p.undated, p.cut = p.undated[1:], true
	}
}

// order has the undated first.
func (p *plan) order() []digest {
	all := slices.AppendSeq(make([]digest, 0, len(p.dates)), maps.Keys(p.dates))
	sorts.By(all, func(a, b digest) int { return p.dates[a].compare(p.dates[b]) })
	return all
}
