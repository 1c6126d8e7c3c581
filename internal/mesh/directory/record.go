package directory

import (
	"encoding/binary"
	"hash/crc32"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

const (
	recordPurpose = "voltmesh record 2"
	// FirstEra is every node's until it loses some history. It needs no signature, since a forged copy of it
	// would say no more than a stale one. That saves a third of nearly every record.
	FirstEra = 1

	// A record may end in papers of a later version, which must carry their own signatures. Books copy them, and nodes skip them.
	mostPapers     = 256
	mostRecordSize = identity.MaxCertificate + binary.MaxVarintLen64 + len(identity.Signature{}) + mostPapers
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
	if r.Era == FirstEra {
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
	case FirstEra:
	default:
		copy(r.signature[:], in.Take(len(r.signature)))
	}
	in.Take(min(in.Len(), mostPapers))
	return r, in.Close()
}

// checkRecord reports whether a record is genuine, and is of the keys that have that node's name.
func (v *view) checkRecord(id wire.ID, encoded []byte) (Record, bool) {
	r, err := parseRecord(encoded)
	ok := err == nil && r.Certificate.Name.ID() == id && v.self.Trusts(r.Certificate) &&
		(r.Era == FirstEra || r.Certificate.Keys.Verify.Verify(recordPurpose, r.appendClaim(nil), r.signature))
	return r, ok
}

func (v *view) genuine(id wire.ID, encoded []byte) bool {
	_, ok := v.checkRecord(id, encoded)
	return ok
}

// A stamp is a number that most likely changes when a record does. It is 0 only for no record. A plain record, which
// is a certificate in the first era, has a short one.
type stamp uint16

const (
	lastPlainStamp stamp = 1<<6 - 1
	lastStamp      stamp = 1<<13 - 1
)

func (s stamp) plain() bool { return s <= lastPlainStamp }

func stampOf(record string) stamp {
	if record == "" {
		return 0
	}
	sum := crc32.ChecksumIEEE([]byte(record))
	if name := int(record[0]); len(record) == identity.MaxCertificate-identity.MaxName+name+1 && record[len(record)-1] == FirstEra {
		return 1 + stamp(sum%uint32(lastPlainStamp))
	}
	return lastPlainStamp + 1 + stamp(sum%uint32(lastStamp-lastPlainStamp))
}

// SetEra says what to publish as this node's era. Until then it publishes the first, so that a node that is catching
// up can be found.
func (d *Directory) SetEra(era uint64) {
	if era == d.era || era == 0 {
		return
	}
	d.era, d.record = era, (&Record{Certificate: d.self.Certificate, Era: era}).signed(d.self.Keys)
	for i := range d.anchoring.chosen {
		d.anchoring.chosen[i].confirmed, d.anchoring.chosen[i].informed = false, false
	}
	d.reviewAt = min(d.reviewAt, d.reviewedAt)
}
