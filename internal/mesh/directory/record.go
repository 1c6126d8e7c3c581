package directory

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

const (
	recordPurpose = "voltmesh record 2"
	// firstEra is every node's until it loses some history. It needs no signature, since a forged copy of it
	// would say no more than a stale one. That saves a third of nearly every record.
	firstEra = 1

	mostRecordSize = identity.MaxCertificate + binary.MaxVarintLen64 + len(identity.Signature{})
)

// A Record is what a sender needs to seal a first letter. It seldom changes, and a copy may be stale.
type Record struct {
	Certificate identity.Certificate
	Era         uint64 // see package mail; never 0
	signature   identity.Signature
}

func (r *Record) appendClaim(b []byte) []byte {
	return binary.AppendUvarint(r.Certificate.Append(b), r.Era)
}

// signed encodes the record, with its owner's signature if it needs one.
func (r *Record) signed(keys identity.Keys) string {
	claim := r.appendClaim(nil)
	if r.Era == firstEra {
		return string(claim)
	}
	signature := keys.Sign(recordPurpose, claim)
	return string(append(claim, signature[:]...))
}

// parseRecord does not check the signatures.
func parseRecord(encoded []byte) (r Record, err error) {
	in := wire.NewReader(encoded)
	r = Record{Certificate: identity.ReadCertificate(in), Era: in.Uvarint()}
	switch r.Era {
	case 0:
		in.Fail()
	case firstEra:
	default:
		copy(r.signature[:], in.Take(len(r.signature)))
	}
	return r, in.Close()
}

// checkRecord reports whether a record is genuine, and is that node's.
func (d *Directory) checkRecord(id wire.ID, encoded []byte) (Record, bool) {
	r, err := parseRecord(encoded)
	ok := err == nil && r.Certificate.Name.ID() == id && r.Certificate.IssuedBy(d.self.Authority) &&
		(r.Era == firstEra || r.Certificate.Keys.Verify.Verify(recordPurpose, r.appendClaim(nil), r.signature))
	return r, ok
}

func (d *Directory) genuine(id wire.ID, encoded []byte) bool {
	_, ok := d.checkRecord(id, encoded)
	return ok
}

// stampOf is a byte that most likely changes when a record does. It is 0 only for no record.
func stampOf(record string) byte {
	if record == "" {
		return 0
	}
	return byte(1 + crc32.ChecksumIEEE([]byte(record))%255)
}

// SetEra says what to publish as this node's era. Until then it publishes the first, so that a node that is catching
// up can be found.
func (d *Directory) SetEra(era uint64) {
	if era == d.era || era == 0 {
		return
	}
	d.era, d.record = era, (&Record{Certificate: d.self.Certificate, Era: era}).signed(d.self.Keys)
	d.anchoring.recorded = false // the next hellos carry it
	for i := range d.anchoring.chosen {
		d.anchoring.chosen[i].confirmed, d.anchoring.chosen[i].informed = false, false
	}
	d.reviewAt = min(d.reviewAt, d.reviewedAt)
}
