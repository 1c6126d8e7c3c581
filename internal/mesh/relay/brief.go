package relay

import (
	"bytes"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// Nearly all mail has a few hops and the same few options. On a thin link its envelope has a brief front: briefKind with
// the real kind in place of two flags, a byte with the hop count and a bit for each option, and those options' values.
// That spares a question, its answer and a body three or four bytes each.
const (
	briefKind = abridgedKind - 1

	briefKindBits = upkeepBit | optionsBit
	mostBriefHops = 0x0f
	firstBriefBit = 0x10
)

// briefKinds are by their bits.
var briefKinds = map[byte]byte{0: byte(Body), upkeepBit: byte(Signal), optionsBit: leisurelyKind, briefKindBits: abridgedKind}

// briefOptions are in the order of their encoding. Each has what a bit stands for, and the length of the value behind that.
var briefOptions = [...]struct {
	front []byte
	value int
}{{[]byte{optionMarks, patientBit}, 0}, {[]byte{optionBehind}, 1}, {[]byte{optionDate}, dateSize - 1}, {[]byte{optionFar}, 0}}

// appendBrief reports false for a packet that has more to say.
func (p *Packet) appendBrief(b []byte, hops int, options []byte) (_ []byte, ok bool) {
	flags, start := briefKind|wire.Bit(p.Congested, congestedBit)|wire.Bit(p.near, nearBit), len(b)
	for bits, kind := range briefKinds {
		if kind == p.kindByte() {
			flags, ok = flags|bits, true
		}
	}
	b = append(b, flags, byte(hops))
	for i, o := range briefOptions {
		if rest, has := bytes.CutPrefix(options, o.front); has {
			b, options = append(b, rest[:o.value]...), rest[o.value:]
			b[start+1] |= firstBriefBit << i
		}
	}
	return b, ok && !p.Upkeep && hops <= mostBriefHops && len(options) == 0
}

// readBrief returns what the usual front would have had.
func readBrief(brief byte, in *wire.Reader) (flags byte, hops int, options []byte) {
	bits := in.Byte()
	for i, o := range briefOptions {
		if bits&(firstBriefBit<<i) != 0 {
			options = append(append(options, o.front...), in.Take(o.value)...)
		}
	}
	return brief&(congestedBit|nearBit) | briefKinds[brief&briefKindBits], int(bits & mostBriefHops), options
}

// TagZeros begin a datagram's tag if that is short. A brief envelope leaves them out, and says so in the lowest bit of its length.
const TagZeros = 8

var tagZeros [TagZeros]byte

// HasShortTag reports whether a datagram ends in one.
func HasShortTag(sealed []byte) bool {
	return len(sealed) >= tagSize && bytes.HasPrefix(sealed[len(sealed)-tagSize:], tagZeros[:])
}

func appendBriefRest(b, rest []byte) []byte {
	if !HasShortTag(rest) {
		return append(binary.AppendUvarint(b, uint64(len(rest))<<1), rest...)
	}
	text := len(rest) - tagSize
	return append(append(binary.AppendUvarint(b, uint64(text)<<1|1), rest[:text]...), rest[text+TagZeros:]...)
}

func readBriefRest(in *wire.Reader, most int) []byte {
	length := in.Int(most<<1 | 1)
	rest := in.Take(length >> 1)
	if length&1 == 1 {
		rest = slices.Concat(rest, tagZeros[:], in.Take(tagSize-TagZeros))
	}
	if len(rest) > most {
		in.Fail()
	}
	return rest
}
