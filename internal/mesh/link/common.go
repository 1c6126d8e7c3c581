package link

import (
	"bytes"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/chacha20"

	"harborline.example/voltmesh/internal/wire"
)

// A node sends each of its two keepers the same copies. In a train those bytes cross once, as its common text. That has a
// key of its own, which is part of one packet's key stream and which the others hold in their frames. Each packet's tag
// covers the text, so a friend that knows the key can change nothing for another.
//
// Only a parcel's Own span is compared. If others chose its bytes, the length of a train would tell them of a right guess.
type common struct {
	text []byte
	key  commonKey
}

type commonKey [16]byte

// A Span is a stretch of a parcel.
type Span struct{ From, To int }

// A gap says where in a parcel the common text belongs.
type gap struct {
	at  int       // never 0, which stands for no gap
	key commonKey // or zero, if it is the packet's own
}

const (
	// A gap takes so much of a frame at most, besides any key: its field, and the end of the fields.
	gapField = 2 + 2 + 1
	// commonCost is that for two packets, of which one has the key.
	commonCost = 2*gapField + len(commonKey{}) + 1
	// Two spans are compared in steps of this, which misses no stretch that is worth the cost.
	commonStep = commonCost / 2
)

// match finds the text that a parcel can share. Unless the train has that already, with is the car that holds it too.
func (t *train) match(parcel []byte, own Span) (text []byte, with *car) {
	ours := parcel[own.From:own.To]
	if t.common.text != nil {
		if bytes.Contains(ours, t.common.text) {
			return t.common.text, nil
		}
		return nil, nil
	}
	for i := range t.cars {
		c := &t.cars[i]
		if same := longestCommon(ours, c.parcel[c.own.From:c.own.To]); len(same) > max(len(text), commonCost) {
			text, with = same, c
		}
	}
	return text, with
}

// saving is the least that a parcel's match would take off the train's length.
func (t *train) saving(parcel []byte, own Span) int {
	text, _ := t.match(parcel, own)
	return max(0, len(text)-commonCost)
}

// shareLast cuts any common text out of the last car's parcel.
func (t *train) shareLast() {
	last, earlier := &t.cars[len(t.cars)-1], train{cars: t.cars[:len(t.cars)-1], common: t.common}
	text, with := earlier.match(last.parcel, last.own)
	if with != nil {
		t.common = common{text, with.key.crypt(with.numbers.packet, nil).commonKey}
		with.cut(text, commonKey{})
	}
	if text != nil {
		last.cut(text, t.common.key)
	}
}

func (c *car) cut(text []byte, key commonKey) {
	at := c.own.From + bytes.Index(c.parcel[c.own.From:], text)
	c.parcel, c.gap, c.own = slices.Concat(c.parcel[:at], c.parcel[at+len(text):]), gap{at, key}, Span{}
}

// fillIn undoes that. It reports false if the frame does not fit its train.
func (f *frame) fillIn(sealed []byte, own commonKey) bool {
	g := f.gap
	if g.at == 0 {
		return true
	}
	if g.key == (commonKey{}) {
		g.key = own
	}
	if g.at > len(f.parcel) || len(sealed) == 0 || f.parts > 0 {
		return false
	}
	f.parcel = slices.Concat(f.parcel[:g.at], (&common{sealed, g.key}).sealed(), f.parcel[g.at:])
	return len(f.parcel) <= MaxParcel
}

// sealed hides the text, or shows one that is hidden. No key serves twice, so it needs no nonce.
func (c *common) sealed() []byte {
	if len(c.text) == 0 {
		return nil
	}
	key := blake2b.Sum256(c.key[:])
	stream, err := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize))
	if err != nil {
		panic(err) // the sizes are right
	}
	out := make([]byte, len(c.text))
	stream.XORKeyStream(out, c.text)
	return out
}

func (g *gap) encode() []byte {
	b := binary.AppendUvarint(nil, uint64(g.at))
	if g.key == (commonKey{}) {
		return b
	}
	return append(b, g.key[:]...)
}

func readGap(r *wire.Reader) (g gap, ok bool) {
	if g.at = r.Int(MaxParcel); r.Len() > 0 {
		copy(g.key[:], r.Take(len(g.key)))
	}
	return g, g.at > 0 && r.Err() == nil
}

// longestCommon returns the longest stretch of a that b has too, among those that cover a whole step.
func longestCommon(a, b []byte) (longest []byte) {
	for i := 0; i+commonStep <= len(a); i += commonStep {
		j := bytes.Index(b, a[i:i+commonStep])
		if j < 0 {
			continue
		}
		from, to := i, i+commonStep
		for shift := j - i; from > 0 && from+shift > 0 && a[from-1] == b[from-1+shift]; {
			from--
		}
		for shift := j - i; to < len(a) && to+shift < len(b) && a[to] == b[to+shift]; {
			to++
		}
		if to-from > len(longest) {
			longest = a[from:to]
		}
		i = to - commonStep
	}
	return longest
}
