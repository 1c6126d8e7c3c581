package mailmodel

import (
	"math/bits"
	"slices"
)

// In runs with departures the sender's disk may take no writes for a while. Its friends then store that a letter may
// leave in an era, and a later boot hears that from any one of them.

// departures are in the sender's memory.
type departures struct {
	era      [maxLetters]uint8 // that it has a letter bound to with no note, plus 1
	later    uint8             // one bit for each letter that has a departure of a later era too
	informed bool              // some friend has answered this boot
}

func (m *model) depart(l uint8) {
	s := m.from
	e := &s.ends[src]
	if !m.departs || !m.informed(s) {
		return
	}
	_, noted := e.find(e.log, opBind, l)
	own, bound := m.eraOf(s, l)
	if !noted && s.departures.era[l] != 0 {
		m.begin().ends[src].write(opBind, l, own)
		m.finish("can write again, and notes the era of letter", src, -1, l, true)
	}
	for era := range uint8(maxTerms) {
		if noted || bound && era != own || s.letters[l].answered&(1<<era) == 0 {
			continue
		}
		for f, fr := range m.friendsOf(src, e) {
			if fr.departed[l]&(1<<era) == 0 {
				m.begin().ends[src].friends[f].departed[l] |= 1 << era
				m.finish("stores a departure for letter", src, f, l, false)
			}
		}
		if !bound && m.mayDepart(e, l, era) {
			m.begin().departures.era[l] = era + 1
			m.finish("cannot write, and binds by a departure letter", src, -1, l, false)
		}
	}
}

// mayDepart reports whether enough friends have a departure.
func (m *model) mayDepart(e *end, l, era uint8) bool {
	has := func(f friend) bool { return f.departed[l]&(1<<era) != 0 }
	if m.without(departureEverywhere) {
		return slices.ContainsFunc(m.friendsOf(src, e), has)
	}
	return !slices.ContainsFunc(m.friendsOf(src, e), func(f friend) bool { return !has(f) })
}

// heldByDeparture is for a letter with no note. A departure that one friend has told of may be at no other.
func (m *model) heldByDeparture(s *state, l uint8) bool {
	era := s.departures.era[l]
	return era != 0 && !m.mayDepart(&s.ends[src], l, era-1) && !m.without(heardDepartureWaits)
}

// informed reports whether the sender may bind or cancel a letter that has no note.
func (m *model) informed(s *state) bool {
	return !m.departs || s.departures.informed || s.ends[src].crashes == 0 || m.without(hearBeforeBinding)
}

// hearDepartures is a boot's first answer from a friend. The earliest era counts.
func (m *model) hearDepartures() {
	s := m.from
	if !m.departs || s.departures.informed || s.ends[src].crashes == 0 {
		return
	}
	for f, fr := range m.friendsOf(src, &s.ends[src]) {
		n := m.begin()
		n.departures.informed = true
		for l, eras := range fr.departed {
			if eras != 0 {
				n.departures.era[l] = uint8(bits.TrailingZeros8(eras)) + 1
			}
			if bits.OnesCount8(eras) > 1 {
				n.departures.later |= 1 << l
			}
		}
		m.finish("tells this boot its departures", src, f, nothing, true)
	}
}
