package letter

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/wire"
)

// Space is the most content that a letter may have, for a destination that is short of room to store it. v0.7 says only that it is short.
type Space struct{ Ordinary, Urgent int }

// Fits reports whether there is room for that much content.
func (s Space) Fits(size int, urgent bool) bool {
	return size <= s.Ordinary && s.Ordinary > 0 || urgent && size <= s.Urgent && s.Urgent > 0
}

func (s Space) field() field {
	if s == (Space{}) {
		return field{}
	}
	return field{fieldSpace, binary.AppendUvarint(binary.AppendUvarint(nil, uint64(s.Ordinary)), uint64(s.Urgent))}
}

func readSpace(r *wire.Reader) Space { return Space{r.Int(MaxContent), r.Int(MaxContent)} }
