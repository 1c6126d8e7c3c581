package format1

import (
	"cmp"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// A friend that was away has a stale copy. Its contents show that, where its position no longer can.

// A Sample is a copy that is only to be compared. So it keeps no bodies, and its verdicts count even if it is not whole.
type Sample struct {
	Facts
	key     identity.Seed
	seen    map[int]bool
	parcels int
	damaged bool
}

// NewSample is for a copy that was held for the node with those keys.
func NewSample(keys identity.Keys) *Sample { return &Sample{key: sealKey(keys), seen: map[int]bool{}} }

// AddParcel leaves out what cannot be opened.
func (s *Sample) AddParcel(parcel []byte) {
	p := openParcel(s.key, parcel)
	s.seen[p.index], s.parcels, s.damaged = true, p.count, s.damaged || !p.intact
	for _, rec := range p.facts {
		s.damaged = s.Add(rec, true) != nil || s.damaged
	}
}

// Intact reports whether nothing was left out.
func (s *Sample) Intact() bool { return !s.damaged && len(s.seen) == s.parcels }

// mostAckedBoots is for how many boots a store kept the acknowledgements, besides those that still had entries.
const mostAckedBoots = 64

// forgot reports whether a store with these acknowledgements may have dropped those of a boot.
func (c Cursor) forgot(boot uint64) bool {
	if c.passed[boot] != nil {
		return false
	}
	later := 0
	for other := range c.passed {
		if other > boot {
			later++
		}
	}
	return later >= mostAckedBoots
}

// Includes reports whether these acknowledgements have the others, or have outlived them.
func (c Cursor) Includes(other Cursor) bool {
	for boot, list := range other.passed {
		if boot >= c.floor && len(list.without(c.passed[boot])) > 0 && !c.forgot(boot) {
			return false
		}
	}
	return true
}

// Freed reports whether a store with these acknowledgements, and those streams of an entry's sender, has had that
// entry acknowledged. It must not be one of that store's unread ones.
func (c Cursor) Freed(e *Entry, streams *Streams) bool {
	verdict := cmp.Or(streams, &Streams{}).Verdict(e.place)
	return c.Passed(e.At) || (verdict == Taken || verdict == Forgotten) && c.forgot(e.At.Boot)
}

// Includes reports whether it has taken or forgotten all that the other has taken, and has come as far in each stream.
// The receiver may be nil.
func (s *Streams) Includes(other *Streams) bool {
	s = cmp.Or(s, &Streams{})
	return !slices.ContainsFunc(other.list, func(theirs stream) bool {
		in := cmp.Or(s.find(theirs.boot), &stream{})
		if in.boot == 0 && theirs.boot <= s.forgot {
			return false
		}
		had := in.taken.with(spans{{0, in.floor}})
		return len(theirs.taken.without(had)) > 0 || len(theirs.refused.without(had.with(in.refused))) > 0
	})
}
