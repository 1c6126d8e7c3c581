package maillog

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

const (
	// A disk that has not finished a write for this long counts as taking none.
	stuckAfter = 10 * time.Second
	// departuresSize is what the longest list of friends leaves of what a keeper stores.
	departuresSize = 1200
)

// A Departure says that the letters to a name, up to a number, may have left in an era. It stands in for their notes
// while the node's disk takes no writes. No batch can go to a friend then, so it lies in the list of friends.
type Departure struct {
	To   identity.Name
	Era  mark.Term
	UpTo mark.Mark
}

func (d Departure) compare(o Departure) int {
	return cmp.Or(cmp.Compare(d.Era, o.Era), cmp.Compare(d.To, o.To), d.UpTo.Compare(o.UpTo))
}

// append begins with two empty names, which no other entry of a list does.
func (d Departure) append(b []byte) []byte {
	return d.UpTo.Append(d.Era.Append(wire.AppendBytes(append(b, 0, 0), d.To)), mark.Mark{})
}

func readDeparture(r *wire.Reader) Departure {
	return Departure{identity.ReadName(r), mark.ReadTerm(r), mark.Read(r, mark.Mark{})}
}

// departures are those that the friends are to hold, and that they are known to.
type departures struct{ listed, held []Departure }

// add reports false if there is no room.
func (s *departures) add(d Departure) bool {
	i, found := slices.BinarySearchFunc(s.listed, d, Departure.compare)
	if !found && len(d.append(s.append(nil))) > departuresSize {
		return false
	} else if !found {
		s.listed = slices.Insert(s.listed, i, d)
	}
	return true
}

func (s *departures) append(b []byte) []byte {
	for _, d := range s.listed {
		b = d.append(b)
	}
	return b
}

// hear takes one that a friend holds. It counts even if it cannot be passed on.
func (s *departures) hear(d Departure) {
	s.add(d)
	if i, found := slices.BinarySearchFunc(s.held, d, Departure.compare); !found {
		s.held = slices.Insert(s.held, i, d)
	}
}

// Stuck reports whether the node's disk fails its writes, or has long been busy with one.
func (l *Log) Stuck(now time.Duration) bool {
	return l.failing || l.inFlight != nil && now >= l.committedAt+stuckAfter
}

// Departures are those that some friend has synced, in this boot or an earlier one, the earliest era first.
// The caller must not change them.
func (l *Log) Departures() []Departure { return l.departures.held }

// AtEveryFriend reports whether each has synced a departure. A later boot may hear only one of them.
func (l *Log) AtEveryFriend(d Departure) bool {
	return l.roster.those(func(f *friend) bool { return !f.dropped && !slices.Contains(f.departures, d) }) == 0
}

func (l *Log) noteDepartures(f *friend, list string) {
	f.departures = nil
	l.readList(list, func(d Departure) { f.departures = append(f.departures, d) })
}

// Depart has the friends store a departure, if they have room for another.
func (l *Log) Depart(d Departure) {
	if !slices.Contains(l.departures.listed, d) && l.departures.add(d) {
		l.dirty = true
		l.relist(nil, nil)
	}
}

// EndDeparture is for one whose letters have all settled.
func (l *Log) EndDeparture(d Departure) {
	s, same := &l.departures, func(o Departure) bool { return o == d }
	s.listed, s.held, l.dirty = slices.DeleteFunc(s.listed, same), slices.DeleteFunc(slices.Clone(s.held), same), true
	l.relist(nil, nil)
}
