package keeper

import "harborline.example/voltmesh/internal/wire"

// A Mark is a point in the node's history, which a later boot can look for on its disk.
type Mark struct{ at mark }

// Append encodes the mark.
func (m Mark) Append(b []byte) []byte { return m.at.append(b) }

// ReadMark decodes one.
func ReadMark(r *wire.Reader) Mark { return Mark{readMark(r)} }

// Mark stands for every change so far. A fact must have been changed since the last Flush.
func (s *Store) Mark() Mark { return Mark{mark{s.boot, s.building}} }

// Earlier reports whether a mark is that of another boot.
func (s *Store) Earlier(m Mark) bool { return m.at.boot != s.boot }

// Covers reports whether the disk has every fact up to a mark, as its own or from a friend's whole copy.
func (s *Store) Covers(m Mark) bool { return m.at.boot != 0 && s.ledger.covers(m.at) }

// BootMark stands for what the disk held at boot. It is good until the first Advance.
func (s *Store) BootMark() Mark {
	if boots := s.ledger.boots; len(boots) > 1 {
		return Mark{boots[len(boots)-2]}
	}
	return Mark{}
}

// Later returns the later of this mark and one of the present boot.
func (m Mark) Later(other Mark) Mark {
	if m.at.boot == other.at.boot && m.at.ticket > other.at.ticket {
		return m
	}
	return other
}
