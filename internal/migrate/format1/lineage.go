package format1

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A node took mail under eras, and owned one if it knew all that it had shown under it. A letter named the era that it
// was sent to. So only an owner of that era can say that the letter has not arrived.

const (
	// allEras was named by a letter whose era was not written down. Its owner had never lost any history.
	allEras = 1
	// neverLeft stands for the era of a letter that had not left.
	neverLeft = 0
	// An era with these bits set was used while most friends were away, and may have had only one keeper.
	hiddenBits = 3
	// The eras of one boot differ by less than this.
	eraFamily = 1 << 22
)

// hasEra reports whether a list has an era, or a later one of the same boot.
func hasEra(list []uint64, era uint64) bool {
	return slices.ContainsFunc(list, func(e uint64) bool { return e/eraFamily == era/eraFamily && e >= era })
}

// An Origin is what both ends called a letter.
type Origin struct {
	Place Position // its stream and number
	Era   uint64
}

// Append encodes the origin.
func (o Origin) Append(b []byte) []byte {
	if b = o.Place.Append(b); o.Era != allEras {
		b = binary.BigEndian.AppendUint64(b, o.Era)
	}
	return b
}

// ReadOrigin decodes one, which must end the input.
func ReadOrigin(r *wire.Reader) Origin {
	o := Origin{ReadPosition(r), allEras}
	if r.Len() > 0 {
		o.Era = r.Uint64()
	}
	return o
}

// Eras are those that a node owns, and those that it owns unless a friend has a later copy than its store.
type Eras struct{ owned, claimed []uint64 }

// EveryEra is owned by a node that has never lost any history.
func EveryEra() Eras { return Eras{owned: []uint64{allEras}} }

// Owns reports whether the node has a record of that letter if it ever took it. If that is not yet known, it says how
// many friends may stay unheard when it is. Two friends held whatever was shown under an era that was not hidden.
func (e Eras) Owns(o Origin) (owns, claims bool, unheard int) {
	has := func(list []uint64) bool { return hasEra(list, allEras) || hasEra(list, o.Era) }
	return o.Era == neverLeft || has(e.owned), has(e.claimed), int(wire.Bit(o.Era&hiddenBits != hiddenBits, 1))
}

// With returns the eras of both.
func (e Eras) With(other Eras) Eras {
	return Eras{slices.Concat(e.owned, other.owned), slices.Concat(e.claimed, other.claimed)}
}

// Append encodes the eras.
func (e Eras) Append(b []byte) []byte {
	for _, list := range [...][]uint64{e.owned, e.claimed} {
		b = binary.AppendUvarint(b, uint64(len(list)))
		for _, era := range list {
			b = binary.BigEndian.AppendUint64(b, era)
		}
	}
	return b
}

// ReadEras decodes them.
func ReadEras(r *wire.Reader) Eras { return Eras{readList(r), readList(r)} }

// A lineage is what a node knew of its own history.
type lineage struct {
	lineages   int // how many were added
	generation uint64
	eras       Eras
	lost       bool // some lineage lacks a part of the history
	unheard    bool // or waits for friends to confirm it
	wasBehind  bool // the node has opened on a disk that it knew to be old or empty, with a friend away
	hadKeeper  bool // some friend has had a copy of this disk
	suspect    bool // the node had found its disk empty or damaged, and had not got over that

	// Boots are the latest whose history the disk has, each with the number of its last change. A friend's copy names a
	// boot and a change too.
	Boots []Position
}

func (f *Facts) addLineage(_ string, rec Record) error {
	r := wire.NewReader(rec.Value)
	generation, _, doubt, lost, eras := readNumber(r), r.Uint64(), r.Bool(), r.Bool(), ReadEras(r)
	f.lineages, f.generation, f.eras = f.lineages+1, max(f.generation, generation), eras
	f.unheard, f.lost = f.unheard || doubt, f.lost || lost || !hasEra(eras.owned, allEras) && !hasEra(eras.claimed, allEras)
	return r.Err()
}

func (f *Facts) addLedger(_ string, rec Record) error {
	const (
		rosterLeap = 1 << 12 // what an opening on a disk that was behind added to the roster's version
		mostBoots  = 16
	)
	r := wire.NewReader(rec.Value)
	for range r.Int(maxList) {
		f.Boots = append(f.Boots, ReadPosition(r))
	}
	// The keepers' last boot leaves the list if the node starts often with none.
	if base := ReadPosition(r).Boot; len(f.Boots) == mostBoots && !slices.ContainsFunc(f.Boots, func(p Position) bool { return p.Boot == base }) {
		f.Boots = append(f.Boots, Position{base, maxNumber})
	}
	for range r.Int(r.Len()) { // keys that had changed
		r.Bytes(r.Len())
	}
	version, _, hadKeeper, _, suspect := r.Uvarint(), r.Uvarint(), r.Bool(), r.Bool(), r.Bool()
	f.wasBehind, f.hadKeeper, f.suspect = f.wasBehind || version >= rosterLeap, hadKeeper, f.suspect || suspect || r.Err() != nil
	return nil
}

func (f *Facts) addDamage(string, Record) error {
	f.suspect = true
	return nil
}

// Unconfirmed reports whether the disk was once empty or old, and some friend may have the copy that it lacks. A first
// start counts as one on an empty disk, so that is also true of many nodes that have merely started with friends away.
func (l *lineage) Unconfirmed() bool { return l.unheard && l.wasBehind }

// Doubt reports whether the node may have taken or sent letters of which one whole store's facts have no record.
func (l *lineage) Doubt() bool { return l.lost || l.Unconfirmed() || l.suspect || l.lineages != 1 }

// Eras are those of one whole store. A start with most friends away is no reason to wait for their word, unless the disk
// has shown a sign of being old or empty. Every node starts like that once its friends have been upgraded.
func (l *lineage) Eras() Eras {
	if l.Unconfirmed() {
		return l.eras
	}
	return Eras{owned: slices.Concat(l.eras.owned, l.eras.claimed)}
}
