package letter

import (
	"encoding/binary"
	"math/bits"

	"harborline.example/voltmesh/internal/mail/flow"
)

const (
	// PieceSize leaves room in a datagram for the longest heads.
	PieceSize = 760
	// MaxPieces is the count of the largest letter.
	MaxPieces = (MaxContent + PieceSize - 1) / PieceSize
	// A sender begins a letter only while those that it has begun, and has no verdict on, cost less than Window.
	// A destination holds that much for it, and the letter that passes it.
	Window = flow.MostBegun
	// A report of [Room] for a person is good for letters until they have cost this much, however full her node is.
	RoomBytes = 32 << 10
)

// Cost is about the memory that a destination needs to hold a letter of that size.
func Cost(size int) int { return size + 256 }

// Count is the number of pieces of a body. An empty one has one.
func Count(size int) int { return max(1, (size+PieceSize-1)/PieceSize) }

// Bounds returns where a piece lies in a body of that size.
func Bounds(size, index int) (from, to int) { return index * PieceSize, min(size, (index+1)*PieceSize) }

// Pieces is a set of indexes.
type Pieces [(MaxPieces + 63) / 64]uint64

// Has reports whether a piece is in the set.
func (p *Pieces) Has(index int) bool { return p[index/64]>>(index%64)&1 == 1 }

// Add puts a piece in the set.
func (p *Pieces) Add(index int) { p[index/64] |= 1 << (index % 64) }

// Remove takes a piece out.
func (p *Pieces) Remove(index int) { p[index/64] &^= 1 << (index % 64) }

// Missing returns the first piece of a body of that size that is not in the set, or -1.
func (p *Pieces) Missing(size int) int {
	for index := range Count(size) {
		if !p.Has(index) {
			return index
		}
	}
	return -1
}

// Len is the number of pieces in the set.
func (p *Pieces) Len() (n int) {
	for _, word := range p {
		n += bits.OnesCount64(word)
	}
	return n
}

// Join adds those of another set.
func (p *Pieces) Join(other Pieces) {
	for i := range p {
		p[i] |= other[i]
	}
}

func (p Pieces) field() (f field) {
	if p != (Pieces{}) {
		f.kind = fieldPieces
		for _, word := range p {
			f.value = binary.AppendUvarint(f.value, word)
		}
	}
	return f
}
