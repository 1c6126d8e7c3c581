package state

import (
	"slices"

	"harborline.example/voltmesh/internal/mail/mark"
)

// A stamp is a birth or a deletion, with what its writer knew to be earlier. The numbers of two terms prove nothing,
// since a node with a wrong clock may begin one that is lower than a term of which it has not heard.
type stamp struct {
	at    mark.Mark
	terms []mark.Term // in order
	// A boot that a node has heard of has ended, so all its records are earlier, whatever branch they turn out to be on.
	boots []uint32
}

// A history is the log's account of its own past. It is a [past.Term].
type history interface {
	// MayFollow reports whether a may have been made after b, whatever their terms and places say.
	MayFollow(a, b mark.Mark) bool
	// Key orders marks by the log's best guess.
	Key(mark.Mark) mark.Mark
}

// precedes reports whether a mark was certainly made before a stamp.
func precedes(h history, m mark.Mark, s *stamp) bool {
	switch {
	case m.Term == s.at.Term && m.Boot == s.at.Boot:
		return m.Place < s.at.Place
	case m.Boot == Beginning.Boot || slices.Contains(s.boots, m.Boot):
		return true
	case h.MayFollow(m, s.at):
		return false
	case m.Term == s.at.Term:
		return m.Place < s.at.Place
	}
	_, named := slices.BinarySearch(s.terms, m.Term)
	return named
}

// hides reports whether a deletion takes a row in its range that has that birth.
func hides(h history, deletion, birth *stamp, bias Bias) bool {
	return precedes(h, birth.at, deletion) || bias == DeleteWins && !precedes(h, deletion.at, birth)
}

// addBoot names the boot of an earlier mark, unless that is the stamp's own.
func (s *stamp) addBoot(m mark.Mark) {
	if m.Boot != s.at.Boot && m.Boot != Beginning.Boot && !slices.Contains(s.boots, m.Boot) {
		s.boots = append(s.boots, m.Boot)
	}
}

// A position is a mark in a third of the memory: the number of its term and boot, above its place.
type position uint64

// The log's own branches have no higher places either.
const (
	placeBits = 40
	maxPlace  = 1<<placeBits - 1
)

// positions numbers the terms and boots that an index has met.
type positions struct {
	latest  []mark.Mark            // of each
	numbers map[mark.Mark]position // under place 0
	terms   []mark.Term            // in order; it is replaced and never changed, since stamps share it
}

func (p *positions) of(m mark.Mark) position {
	at, known := p.find(m)
	if !known {
		p.numbers[startOf(m)], p.latest = position(len(p.latest)), append(p.latest, m)
		p.addTerms(m.Term)
		at, _ = p.find(m)
	}
	latest := &p.latest[at>>placeBits]
	latest.Place = max(latest.Place, m.Place)
	return at
}

func (p *positions) find(m mark.Mark) (_ position, known bool) {
	number, known := p.numbers[startOf(m)]
	return number<<placeBits | position(m.Place), known
}

func (p *positions) mark(at position) mark.Mark {
	m := p.latest[at>>placeBits]
	m.Place = uint64(at & maxPlace)
	return m
}

func (p *positions) addTerms(terms ...mark.Term) {
	for _, t := range terms {
		if i, known := slices.BinarySearch(p.terms, t); !known {
			p.terms = slices.Insert(slices.Clip(p.terms), i, t)
		}
	}
}
