package mark

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// A Run is the marks that one boot made in a row. A batch is one, and so are batches that follow each other.
type Run struct {
	Mark        // the first
	Last uint64 // place
}

// End is the last mark.
func (r Run) End() Mark { return Mark{r.Term, r.Last, r.Boot} }

// Has reports whether m is in the run.
func (r Run) Has(m Mark) bool { return r.Beside(m) && r.Place <= m.Place && m.Place <= r.Last }

// Beside reports whether m is of the same boot and term.
func (r Run) Beside(m Mark) bool { return r.Term == m.Term && r.Boot == m.Boot }

// Append encodes the run.
func (r Run) Append(b []byte, near Mark) []byte {
	return binary.AppendUvarint(r.Mark.Append(b, near), r.Last-r.Place)
}

// ReadRun decodes a run.
func ReadRun(r *wire.Reader, near Mark) Run {
	first, more := Read(r, near), r.Uvarint()
	if first.Place == 0 || more >= MaxPlace-first.Place {
		r.Fail()
		return Run{}
	}
	return Run{first, first.Place + more}
}

// ByBoot orders marks so that those of one boot are together.
func ByBoot(a, b Mark) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Place, b.Place))
}

// A Set of marks is runs that do not touch, ordered by ByBoot.
type Set []Run

// from returns the index of the first run that does not end before m.
func (s Set) from(m Mark) int {
	i, _ := slices.BinarySearchFunc(s, m, func(r Run, m Mark) int { return ByBoot(r.End(), m) })
	return i
}

// Has reports whether m is in the set.
func (s Set) Has(m Mark) bool {
	i := s.from(m)
	return i < len(s) && s[i].Has(m)
}

// Add puts a run in the set.
func (s *Set) Add(r Run) {
	i := s.from(Mark{r.Term, r.Place - 1, r.Boot})
	j := i
	for ; j < len(*s) && r.Beside((*s)[j].Mark) && (*s)[j].Place <= r.Last+1; j++ {
		r.Place, r.Last = min(r.Place, (*s)[j].Place), max(r.Last, (*s)[j].Last)
	}
	*s = slices.Replace(*s, i, j, r)
}

// Gap returns the first part of r that is not in the set.
func (s Set) Gap(r Run) (gap Run, found bool) {
	i := s.from(r.Mark)
	if i < len(s) && s[i].Has(r.Mark) {
		r.Place = s[i].Last + 1
		i++
	}
	if i < len(s) && r.Beside(s[i].Mark) {
		r.Last = min(r.Last, s[i].Place-1)
	}
	return r, r.Place <= r.Last
}

// Gaps yields all the parts of r that are not in the set.
func (s Set) Gaps(r Run) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for gap, found := s.Gap(r); found && yield(gap) && gap.Last < r.Last; gap, found = s.Gap(r) {
			r.Place = gap.Last + 1
		}
	}
}

// Covers reports whether all of r is in the set.
func (s Set) Covers(r Run) bool {
	_, found := s.Gap(r)
	return !found
}

// Append encodes the set.
func (s Set) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(s)))
	var near Mark
	for _, r := range s {
		b, near = r.Append(b, near), r.End()
	}
	return b
}

// ReadSet decodes a set.
func ReadSet(r *wire.Reader) (s Set) {
	var near Mark
	for range r.Int(r.Len()) {
		run := ReadRun(r, near)
		if r.Err() != nil {
			return nil
		}
		s.Add(run)
		near = run.End()
	}
	return s
}
