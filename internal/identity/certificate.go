package identity

import "harborline.example/voltmesh/internal/wire"

// MaxCertificate is the length of the longest encoded certificate.
const MaxCertificate = 1 + MaxName + len(VerifyKey{}) + len(ExchangeKey{}) + len(Signature{})

const certificatePurpose = "voltmesh certificate 1"

// A Certificate is an authority's word that a name belongs to some keys.
type Certificate struct {
	Name      Name
	Keys      PublicKeys
	Signature Signature
}

// Self is all that a node knows of its own identity.
type Self struct {
	Keys        Keys
	Certificate Certificate
	Authority   VerifyKey
	Generation  Generation // of its keys
	Notices     *Notices   // one set for all parts of a running node
}

// Issue makes a certificate with the authority's keys.
func Issue(authority Keys, name Name, keys PublicKeys) Certificate {
	c := Certificate{Name: name, Keys: keys}
	c.Signature = authority.Sign(certificatePurpose, c.appendClaim(nil))
	return c
}

// IssuedBy reports whether that authority signed the certificate.
func (c Certificate) IssuedBy(authority VerifyKey) bool {
	return authority.Verify(certificatePurpose, c.appendClaim(nil), c.Signature)
}

func (c Certificate) appendClaim(b []byte) []byte {
	return append(append(wire.AppendBytes(b, c.Name), c.Keys.Verify[:]...), c.Keys.Exchange[:]...)
}

// Append encodes the certificate.
func (c Certificate) Append(b []byte) []byte { return append(c.appendClaim(b), c.Signature[:]...) }

// ReadCertificate decodes a certificate. It does not check the signature.
func ReadCertificate(r *wire.Reader) (c Certificate) {
	c.Name = ReadName(r)
	copy(c.Keys.Verify[:], r.Take(len(c.Keys.Verify)))
	copy(c.Keys.Exchange[:], r.Take(len(c.Keys.Exchange)))
	copy(c.Signature[:], r.Take(len(c.Signature)))
	return c
}
