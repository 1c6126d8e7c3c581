package mail

import (
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// An era is a name under which one boot takes mail for a while. A node owns an era if it knows all that was shown
// under that name. Only then can it tell that it has not taken a message that was first sent to that era.
//
// It has 42 bits that are random for each boot, 20 that count the boot's eras, and its kind.
type era uint64

const (
	// allEras is named by a message whose first era is not known. A node owns it if it has never lost history.
	// It does not stand for hidden eras, so a letter that names one must have that written down before it leaves.
	allEras era = 1

	// The kinds of every other era.
	plainEra  era = 2
	hiddenEra era = 3

	eraStep   = 1 << 2
	eraFamily = 1 << 22
)

func (e era) hidden() bool { return e%eraStep == hiddenEra }

func (e era) plain() bool { return e != 0 && !e.hidden() }

// next is the era of that kind that follows.
func (e era) next(kind era) era { return e - e%eraStep + eraStep + kind }

// last includes every era that its boot can begin.
func (e era) last() era { return e | (eraFamily - 1) }

// includes reports whether the other era is this one, or an earlier one of its boot. Whoever owns this owns those.
func (e era) includes(other era) bool {
	return other != 0 && e/eraFamily == other/eraFamily && e >= other
}

func (e era) append(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(e)) }

func readEra(r *wire.Reader) era { return era(r.Uint64()) }

// eras has the latest era of each of some boots, oldest first.
type eras []era

func (list eras) has(e era) bool {
	return slices.ContainsFunc(list, func(latest era) bool { return latest.includes(e) })
}

// joinEras is union for eras.
func joinEras(limit int, lists ...eras) eras {
	all := slices.Concat(lists...)
	for i := range all {
		for _, other := range all {
			if other.includes(all[i]) {
				all[i] = other
			}
		}
	}
	return union(limit, all)
}
