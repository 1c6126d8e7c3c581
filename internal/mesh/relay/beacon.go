package relay

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

const (
	beaconPurpose = "voltmesh beacon 1"
	longestBeacon = 8 + wire.IDSize + identity.MaxCertificate + len(identity.Signature{})
)

// A beacon is a node's signed word that it is there. See [trails].
type beacon struct {
	serial    uint64
	calls     wire.ID // the node that should answer with its own, or everybody, or else the origin itself
	origin    identity.Certificate
	signature identity.Signature
}

func (b *beacon) claim() []byte {
	return b.origin.Append(wire.AppendID(binary.BigEndian.AppendUint64(nil, b.serial), b.calls))
}

func (b *beacon) encode() []byte { return append(b.claim(), b.signature[:]...) }

// readBeacon checks no signature.
func readBeacon(payload []byte) (b beacon, err error) {
	in := wire.NewReader(payload)
	b.serial, b.calls, b.origin = in.Uint64(), in.ID(), identity.ReadCertificate(in)
	copy(b.signature[:], in.Take(len(b.signature)))
	return b, in.Err()
}

func (b *beacon) genuine(self *identity.Self) bool {
	return self.Trusts(b.origin) && b.origin.Keys.Verify.Verify(beaconPurpose, b.claim(), b.signature)
}
