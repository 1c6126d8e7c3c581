package migrate

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

// The marks of a friend's parcels tell their owner how far that copy had come: the boot is a hash of the holder and the
// owner's boot, and the place is the number of the change above the parcel's own. So an owner whose store had come that
// far need not fetch them. If that is not known, as in format 2, the boot is a hash of the holder alone.
const (
	indexBits = 20
	maxChange = 1<<27 - 1
)

func parcelMark(holder identity.Name, at format1.Position, index int) mark.Mark {
	name := []byte(holder)
	if at.Boot != 0 {
		name = binary.BigEndian.AppendUint64(name, at.Boot)
	}
	return mark.Mark{Place: min(at.N, maxChange)<<indexBits + uint64(index) + 1, Boot: keeper.ParcelBoot(crc32.ChecksumIEEE(name))}
}

// sources are what a conversion has read.
type sources struct {
	store      uint64             // the sum of the node's own, or 0
	reached    []format1.Position // that store had all that a copy from up to these can have
	fetched    mark.Set           // parcels
	generation uint64             // the highest that any of them had reached
}

func sourcesOf(old *format1.Store) sources {
	s := sources{store: old.Sum}
	if old.Damage == "" {
		s.reached = old.Boots
	}
	if old.Damage == "" && !old.Unconfirmed() { // it is trusted against a copy that does not say how far it had come
		s.reached = append(slices.Clip(s.reached), format1.Position{})
	}
	return s
}

// cover reports whether they had all that those parcels have.
func (s *sources) cover(holder identity.Name, parcels mark.Run) bool {
	return s.fetched.Covers(parcels) || slices.ContainsFunc(s.reached, func(at format1.Position) bool {
		m := parcelMark(holder, at, 0)
		return m.Boot == parcels.Boot && parcels.Place>>indexBits <= m.Place>>indexBits
	})
}

func (s *sources) append(b []byte) []byte {
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, s.store), uint64(len(s.reached)))
	for _, at := range s.reached {
		b = at.Append(b)
	}
	return binary.AppendUvarint(s.fetched.Append(b), s.generation)
}

func readSources(r *wire.Reader) sources {
	s := sources{store: r.Uint64()}
	for range r.Int(r.Len()) {
		s.reached = append(s.reached, format1.ReadPosition(r))
	}
	s.fetched, s.generation = mark.ReadSet(r), r.Uvarint()
	return s
}

// A conversion is one that the log has the end of.
type conversion struct {
	sources
	done    mark.Mark
	round   uint64
	unnamed bool // it is of format 2, which did not say what it had read
}

// covers trusts an unnamed conversion in the first term, as that was of a store with no sign of a loss.
func (c *conversion) covers(holder identity.Name, parcels mark.Run) bool {
	return c.unnamed && c.done.Term == 0 || c.cover(holder, parcels)
}
