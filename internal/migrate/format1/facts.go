package format1

import (
	"errors"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Facts gathers the records of one node, from its store and from any copies. The zero value has none.
type Facts struct {
	lineage

	clocks   map[uint64]clock
	letters  map[Position]letter
	notes    map[Position]note
	results  map[Position]Outcome // by letter; each has the position of its event
	restated map[Position]bool
	events   map[Position]Outcome
	repeats  map[[keySize]byte]Position

	entries []Entry // from copies, one may come twice
	acked   Cursor
	sources map[identity.Name]*source
	shown   map[Shown]Position // the letter's place in its stream
	order   map[Shown]Position // its entry's position
}

// A clock is the one that a boot's deadlines were set by.
type clock struct {
	reading time.Duration
	wall    time.Time // at that reading
}

type letter struct {
	Letter
	due      time.Duration // on its boot's clock
	accepted clock
}

// A note is the part of a letter that changed.
type note struct {
	to       identity.Name
	tag      Tag
	number   uint64
	era      uint64 // that it named last, or 0
	parked   bool   // it could not leave before an era was written, and none was
	givenUp  bool
	failedAt Position // the event that made it unconfirmed
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// Add takes a record. A source is sound if it has every fact as of some moment.
// A record that cannot be decoded is left out, and is an error.
func (f *Facts) Add(rec Record, sound bool) error {
	for _, kind := range kinds {
		if rest, ok := strings.CutPrefix(rec.Key, kind.prefix); ok {
			return kind.add(f, rest, rec)
		}
	}
	if name, ok := strings.CutPrefix(rec.Key, sourceKeys); ok {
		from, err := identity.ParseName(name)
		if err != nil {
			return err
		}
		return f.source(from).add(rec.Value, sound)
	}
	return nil
}

var kinds = []struct {
	prefix string
	add    func(f *Facts, rest string, rec Record) error
}{
	{lineageKey, (*Facts).addLineage}, {ledgerKey, (*Facts).addLedger}, {damagedKey, (*Facts).addDamage},
	{clockKeys, (*Facts).addClock}, {letterKeys, (*Facts).addLetter}, {noteKeys, (*Facts).addNote},
	{resultKeys, (*Facts).addResult}, {archiveKeys, (*Facts).addResult}, {restateKeys, (*Facts).addRestate},
	{eventKeys, (*Facts).addEvent}, {repeatKeys, (*Facts).addRepeat},
	{entryKeys, (*Facts).addEntry}, {ackedKeys, (*Facts).addAcked}, {shownKeys, (*Facts).addShown}, {orderKeys, (*Facts).addOrder},
}

func (f *Facts) source(from identity.Name) *source {
	if f.sources[from] == nil {
		put(&f.sources, from, &source{})
	}
	return f.sources[from]
}

func (f *Facts) addClock(rest string, rec Record) error {
	r := wire.NewReader(rec.Value)
	boot, c := keyPosition(rest).Boot, clock{readMillis(r), time.UnixMilli(int64(r.Uint64()))}
	if r.Err() == nil && c.reading >= f.clocks[boot].reading {
		put(&f.clocks, boot, c)
	}
	return r.Err()
}

func (f *Facts) addLetter(rest string, rec Record) error {
	r, at := wire.NewReader(rec.Value), keyPosition(rest)
	to, number, due, lifetime, flags := identity.ReadName(r), readNumber(r), readMillis(r), readMillis(r), r.Byte()
	wall, tag := time.UnixMilli(int64(r.Uvarint())), readTag(r)
	if r.Err() == nil {
		l := Letter{ID: newID(at, tag), Origin: Origin{Place: Position{at.Boot, number}}, To: to, Urgent: flags&1 != 0, Lifetime: lifetime, Body: body(rec, r.Len())}
		put(&f.letters, at, letter{l, due, clock{due - lifetime, wall}})
	}
	return r.Err()
}

func (f *Facts) addNote(rest string, rec Record) error {
	const parked, dropped, passed = 2, 4, 8
	r, at := wire.NewReader(rec.Value), keyPosition(rest)
	n := note{to: identity.ReadName(r), tag: readTag(r), number: readNumber(r)}
	era, _, flags := r.Uint64(), readNumber(r), r.Byte()
	n.era, n.parked, n.givenUp, n.failedAt = era, flags&parked != 0 && era == 0, flags&(dropped|passed) != 0, ReadPosition(r)
	if err := r.Close(); err != nil {
		return err
	}
	if other, ok := f.notes[at]; ok {
		n.parked, n.givenUp = n.parked && other.parked, n.givenUp || other.givenUp
		if other.failedAt.N != 0 {
			n.failedAt = other.failedAt
		}
	}
	put(&f.notes, at, n)
	return nil
}

// readEvent returns the one position in the value apart: an event has its letter's, and a result its event's.
func readEvent(value []byte) (Position, identity.Name, Tag, Fate, error) {
	r := wire.NewReader(value)
	return ReadPosition(r), identity.ReadName(r), readTag(r), Fate(r.Int(int(Unknown))), r.Close()
}

func (f *Facts) addResult(rest string, rec Record) error {
	at, to, tag, fate, err := readEvent(rec.Value)
	if err != nil || fate < Delivered {
		return wire.ErrMalformed
	}
	id := keyPosition(rest)
	if other, ok := f.results[id]; !ok || other.Fate == Unknown {
		put(&f.results, id, Outcome{at, newID(id, tag), to, fate, id})
	}
	return nil
}

func (f *Facts) addEvent(rest string, rec Record) error {
	id, to, tag, fate, err := readEvent(rec.Value)
	if err != nil || fate < Unconfirmed {
		return wire.ErrMalformed
	}
	at := keyPosition(rest)
	if e := (Outcome{at, newID(id, tag), to, fate, id}); fate == Unknown || f.results[id] != e { // a sure result stands for its event
		put(&f.events, at, e)
	}
	return nil
}

func (f *Facts) addRestate(rest string, _ Record) error {
	put(&f.restated, keyPosition(rest), true)
	return nil
}

func (f *Facts) addRepeat(rest string, rec Record) error {
	r := wire.NewReader(rec.Value)
	at := ReadPosition(r)
	if r.Err() != nil || len(rest) != keySize {
		return wire.ErrMalformed
	}
	put(&f.repeats, [keySize]byte([]byte(rest)), at)
	return nil
}

func (f *Facts) addEntry(rest string, rec Record) error {
	r, at := wire.NewReader(rec.Value), keyPosition(rest)
	from, id, tag, number, hops := identity.ReadName(r), ReadPosition(r), readTag(r), readNumber(r), r.Int(1<<16)
	if r.Err() == nil {
		f.entries = append(f.entries, Entry{at, from, newID(id, tag), hops, body(rec, r.Len()), Position{id.Boot, number}})
	}
	return r.Err()
}

func (f *Facts) addAcked(rest string, rec Record) error {
	r := wire.NewReader(rec.Value)
	f.acked.add(keyPosition(rest).Boot, readSpans(r))
	return r.Close()
}

func parseShown(rest string) (s Shown, err error) {
	s.From, err = identity.ParseName(rest[copy(s.Tag[:], rest):])
	return s, err
}

func (f *Facts) addShown(rest string, rec Record) error {
	r := wire.NewReader(rec.Value)
	s, err := parseShown(rest)
	place, unseen := ReadPosition(r), r.Len() > 0 // such a tag counts only beside its entry
	if err == nil && r.Err() == nil && !unseen {
		put(&f.shown, s, place)
	}
	return errors.Join(err, r.Err())
}

func (f *Facts) addOrder(rest string, rec Record) error {
	s, err := parseShown(strings.TrimPrefix(string(rec.Value), shownKeys))
	if err == nil {
		put(&f.order, s, keyPosition(rest))
	}
	return err
}
