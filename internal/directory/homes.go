package directory

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	homes = 3
	// Spare homes are there to be near the sender, since a first message waits for its look-up. They are written to
	// at leisure, so a look-up asks one only once, and never when it doubts an address.
	allHomes = 9
	// mostRecords is what one landmark keeps. Its fair share in a network of 400,000 is about 3,800.
	mostRecords = 16384
	// shelfEntry is a record's cost in memory beyond its own bytes.
	shelfEntry = 64
)

// homesOf returns the landmarks in reach that keep a node's record, best first. Rendezvous hashing moves only the
// records of a landmark that comes or goes, and gives each cut-off piece homes of its own.
func (d *Directory) homesOf(id wire.ID) []wire.ID {
	salt := wire.Mix(uint64(id))
	weight := func(landmark wire.ID) uint64 { return wire.Mix(salt ^ uint64(landmark)) }
	best, least := make([]wire.ID, 0, allHomes+1), uint64(0)
	for _, landmark := range d.landmarks {
		if weight(landmark) < least {
			continue
		}
		best = append(best, landmark)
		slices.SortFunc(best, func(a, b wire.ID) int { return cmp.Compare(weight(b), weight(a)) })
		if len(best) >= allHomes {
			best, least = best[:allHomes], weight(best[allHomes-1])
		}
	}
	return best
}

// nearestHomes splits homesOf, and puts each part in order of distance from here.
func (d *Directory) nearestHomes(id wire.ID) (main, spare []wire.ID) {
	list := d.homesOf(id)
	main, spare = list[:min(len(list), homes)], list[min(len(list), homes):]
	slices.SortStableFunc(main, d.byDistance)
	slices.SortStableFunc(spare, d.byDistance)
	return main, spare
}

func (d *Directory) byDistance(a, b wire.ID) int { return cmp.Compare(d.distance(a), d.distance(b)) }

// A shelf holds the records that a landmark keeps, encoded, in memory only.
type shelf struct {
	records map[wire.ID][]byte
	bytes   int
	askers  askers
}

func (s *shelf) put(id wire.ID, encoded []byte) {
	s.remove(id)
	if s.records == nil {
		s.records = map[wire.ID][]byte{}
	}
	s.records[id] = bytes.Clone(encoded)
	s.bytes += len(encoded) + shelfEntry
}

func (s *shelf) remove(id wire.ID) {
	if old, ok := s.records[id]; ok {
		s.bytes -= len(old) + shelfEntry
		delete(s.records, id)
	}
}

// makeRoom clears out the records of nodes that have other homes now. If that is not enough, a random eighth goes,
// so that a full shelf is not searched for every new record. Their owners have more homes, and register again.
func (d *Directory) makeRoom() {
	for _, id := range slices.Sorted(maps.Keys(d.shelf.records)) {
		if !slices.Contains(d.homesOf(id), d.relay.Landmark) {
			d.shelf.remove(id)
		}
	}
	if len(d.shelf.records) > mostRecords*7/8 {
		for _, id := range slices.Sorted(maps.Keys(d.shelf.records)) {
			if d.random.IntN(8) == 0 {
				d.shelf.remove(id)
			}
		}
	}
}

func (d *Directory) hearRegister(now time.Duration, encoded []byte) bool {
	record, err := parseRecord(encoded)
	if err != nil || d.relay.Landmark == 0 {
		return err == nil
	}
	id := record.Certificate.Name.ID()
	answer := message{verb: verbRegistered, subject: d.relay.Landmark, version: record.Version}
	if kept := d.shelf.records[id]; !bytes.Equal(kept, encoded) {
		if !record.genuine(d.self.Authority) {
			return false
		}
		if old, err := parseRecord(kept); err == nil && old.Version >= record.Version {
			answer.record = kept
		} else {
			if kept == nil && len(d.shelf.records) >= mostRecords {
				d.makeRoom()
			}
			d.shelf.put(id, encoded)
			d.tellAskers(now, id, encoded)
		}
	}
	d.send(now, relay.Address{ID: id, Anchors: record.Anchors}, answer)
	return true
}

func (d *Directory) hearLookUp(now time.Duration, asker relay.Address, m message, congested bool) {
	id := m.subject
	record := d.shelf.records[id]
	if id == d.id {
		record = d.ownRecord()
	} else if m.version == wantsNews && d.relay.Landmark != 0 {
		d.shelf.askers.note(now, id, asker)
	}
	if record != nil {
		d.send(now, asker, message{verb: verbFound, subject: id, record: record, congested: congested})
	}
}
