package scenario

import (
	"encoding/binary"
	"math/rand/v2"
)

// Body is the message of a traffic row: the row's index in eight bytes, low byte first, then noise that depends on
// the index, all cut to the row's size. So bodies of four bytes or more differ, and none compresses.
// The rows of an alert have one body, as if they were a row past the last.
func (s *Scenario) Body(row int) []byte {
	return s.AppendBody(make([]byte, 0, s.Traffic[row].Bytes+8), row)
}

// AppendBody appends what Body returns.
func (s *Scenario) AppendBody(b []byte, row int) []byte {
	end := len(b) + s.Traffic[row].Bytes
	if alert := s.Traffic[row].Alert; alert != 0 {
		row = len(s.Traffic) + alert
	}
	var noise rand.PCG
	noise.Seed(uint64(row), uint64(row))
	for word := uint64(row); len(b) < end; word = noise.Uint64() {
		b = binary.LittleEndian.AppendUint64(b, word)
	}
	return b[:end]
}
