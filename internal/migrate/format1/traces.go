package format1

import (
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/identity"
)

// A store does not say whose it is. But its boots and eras have random numbers, which only the same node's other stores
// and copies share.

// Traces are such numbers.
type Traces map[uint64]bool

// AddBoot takes the boot of one of the node's own entries, letters or outcomes.
func (t Traces) AddBoot(boot uint64) {
	if boot != addedBoot {
		t[boot] = true
	}
}

// AddAcked takes those that have acknowledgements.
func (t Traces) AddAcked(c Cursor) {
	for boot := range c.passed {
		t.AddBoot(boot)
	}
}

// AddEras takes those that are of one boot.
func (t Traces) AddEras(e Eras) {
	for _, list := range [...][]uint64{e.owned, e.claimed} {
		for _, era := range list {
			if era/eraFamily != 0 {
				t[era/eraFamily] = true
			}
		}
	}
}

// Meet reports whether the two share one.
func (t Traces) Meet(other Traces) bool {
	for trace := range other {
		if t[trace] {
			return true
		}
	}
	return false
}

// Traces must be called before [Facts.Mail].
func (f *Facts) Traces() Traces {
	t := Traces{}
	t.AddEras(f.eras)
	for _, boot := range f.bootsWithMail() {
		t.AddBoot(boot)
	}
	return t
}

func (f *Facts) bootsWithMail() []uint64 {
	boots := map[uint64]bool{}
	for boot := range f.acked.passed {
		boots[boot] = true
	}
	for _, e := range f.entries {
		boots[e.At.Boot] = true
	}
	for at := range f.letters {
		boots[at.Boot] = true
	}
	for at := range f.results {
		boots[at.Boot] = true
	}
	return slices.Collect(maps.Keys(boots))
}

// Used reports whether the store has had mail.
func (f *Facts) Used() bool {
	return len(f.entries)+len(f.acked.passed)+len(f.letters)+len(f.results) > 0
}

// Shared reports whether some friend has had a copy of it.
func (f *Facts) Shared() bool { return f.hadKeeper }

// Names returns the node's name if it has written to itself, and whether it has had mail to or from another name.
// It must be called before [Facts.Mail].
func (f *Facts) Names(other identity.Name) (own identity.Name, corresponded bool) {
	wrote := map[uint64]bool{}
	for at, l := range f.letters {
		wrote[at.Boot], corresponded = true, corresponded || l.To == other
	}
	for at, o := range f.results {
		wrote[at.Boot], corresponded = true, corresponded || o.To == other
	}
	for from, src := range f.sources {
		if slices.ContainsFunc(src.all.list, func(in stream) bool { return wrote[in.boot] }) {
			own = from
		}
	}
	return own, own != other && (corresponded || f.sources[other] != nil)
}
