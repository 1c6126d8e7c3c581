package directory

import (
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/relay"
	"harborline.example/voltmesh/internal/wire"
)

const recordPurpose = "voltmesh record 1"

// A Record is a node's signed word on where it can be reached.
type Record struct {
	Certificate identity.Certificate
	Anchors     relay.Anchors
	Era         uint64 // see package mail
	Version     uint64 // a counter that starts at the time of day; its owner relearns it from its homes if that is wrong
	Signature   identity.Signature
}

func (r *Record) appendClaim(b []byte) []byte {
	b = r.Anchors.Append(r.Certificate.Append(b))
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, r.Era), r.Version)
}

// signed encodes the record with its owner's signature.
func (r *Record) signed(keys identity.Keys) []byte {
	claim := r.appendClaim(nil)
	r.Signature = keys.Sign(recordPurpose, claim)
	return append(claim, r.Signature[:]...)
}

// parseRecord does not check the signatures.
func parseRecord(encoded []byte) (r Record, err error) {
	in := wire.NewReader(encoded)
	r = Record{Certificate: identity.ReadCertificate(in), Anchors: relay.ReadAnchors(in), Era: in.Uint64(), Version: in.Uvarint()}
	copy(r.Signature[:], in.Take(len(r.Signature)))
	return r, in.Close()
}

func (r *Record) genuine(authority identity.VerifyKey) bool {
	return r.Certificate.IssuedBy(authority) && r.Certificate.Keys.Verify.Verify(recordPurpose, r.appendClaim(nil), r.Signature)
}
