package identity

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"

	"harborline.example/voltmesh/internal/wire"
)

const (
	// MaxPermits is the most names of a network that can have been allowed to send bulletins.
	MaxPermits = 64

	permitPurpose = "voltmesh permit 1"
)

// ErrManyPermits refuses a further name.
var ErrManyPermits = fmt.Errorf("at most %d names of a network can ever be allowed to send bulletins", MaxPermits)

// A Permit is an authority's word that these keys may send bulletins in a name, or that none may.
type Permit struct {
	Name      Name
	Keys      PublicKeys // zero if the right is taken away
	Serial    uint64     // higher in a later permit of the name
	Signature Signature
}

// IssuePermit makes a permit with the authority's keys.
func IssuePermit(authority Keys, name Name, keys PublicKeys, serial uint64) Permit {
	p := Permit{Name: name, Keys: keys, Serial: serial}
	p.Signature = authority.Sign(permitPurpose, p.appendClaim(nil))
	return p
}

// IssuedBy reports whether that authority signed the permit.
func (p Permit) IssuedBy(authority VerifyKey) bool {
	return authority.Verify(permitPurpose, p.appendClaim(nil), p.Signature)
}

// Allows reports whether the permit gives the right, and does not take it away.
func (p Permit) Allows() bool { return p.Keys != PublicKeys{} }

// Replaces reports whether p stands in place of another permit of its name. All nodes break a tie in the same way.
func (p Permit) Replaces(other Permit) bool {
	return cmp.Or(cmp.Compare(p.Serial, other.Serial), bytes.Compare(p.Signature[:], other.Signature[:])) > 0
}

func (p Permit) appendClaim(b []byte) []byte {
	return binary.BigEndian.AppendUint64(Certificate{Name: p.Name, Keys: p.Keys}.appendClaim(b), p.Serial)
}

// Append encodes the permit.
func (p Permit) Append(b []byte) []byte { return append(p.appendClaim(b), p.Signature[:]...) }

// ReadPermit decodes a permit. It does not check the signature.
func ReadPermit(r *wire.Reader) (p Permit) {
	p.Name = ReadName(r)
	copy(p.Keys.Verify[:], r.Take(len(p.Keys.Verify)))
	copy(p.Keys.Exchange[:], r.Take(len(p.Keys.Exchange)))
	p.Serial = r.Uint64()
	copy(p.Signature[:], r.Take(len(p.Signature)))
	return p
}

// String is the permit as one line.
func (p Permit) String() string { return permitKind.format(p.Append(nil)) }

// ParsePermit finds a permit in text. It does not check who signed it.
func ParsePermit(text string) (p Permit, err error) {
	err = permitKind.parse(text, func(r *wire.Reader) { p = ReadPermit(r) })
	return p, err
}
