package keeper

import (
	"bytes"

	"harborline.example/voltmesh/internal/wire"
)

// An owner may seal a batch in two parts, and later ask for only the first. Earlier releases store and send it whole.

// twoParts begins such a batch. Any other begins with random bytes.
const twoParts = "outline:"

// InTwoParts returns the Sealed of one.
func InTwoParts(outline, bulk []byte) []byte {
	return append(wire.AppendBytes([]byte(twoParts), outline), bulk...)
}

// Parts undoes InTwoParts. The bulk is empty if it was left out.
func (m *Message) Parts() (outline, bulk []byte, two bool) {
	rest, two := bytes.CutPrefix(m.Sealed, []byte(twoParts))
	if !two {
		return nil, nil, false
	}
	r := wire.NewReader(rest)
	return r.Bytes(MaxSealed), r.Rest(), r.Err() == nil
}

// withoutBulk takes a stored batch.
func withoutBulk(record []byte) []byte {
	m, _ := ParseMessage(record)
	_, bulk, _ := m.Parts()
	return record[:len(record)-len(bulk)]
}
