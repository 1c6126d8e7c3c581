package link

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"

	"harborline.example/voltmesh/internal/identity"
)

// A curve is Noise's 25519 for one handshake. The library's own works out a public key again at each step, which doubles the cost.
type curve struct {
	link      *stamper
	ephemeral *ecdh.PrivateKey
}

func (s *stamper) suite() noise.CipherSuite {
	return noise.NewCipherSuite(&curve{link: s}, noise.CipherChaChaPoly, noise.HashSHA256)
}

func (c *curve) GenerateKeypair(random io.Reader) (_ noise.DHKey, err error) {
	secret := make([]byte, c.DHLen())
	if _, err = io.ReadFull(random, secret); err == nil {
		c.ephemeral, err = ecdh.X25519().NewPrivateKey(secret)
	}
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: secret, Public: c.ephemeral.PublicKey().Bytes()}, nil
}

// DH takes the ephemeral secret, or else the node's own.
func (c *curve) DH(secret, public []byte) ([]byte, error) {
	switch theirs, err := ecdh.X25519().NewPublicKey(public); {
	case err != nil:
		return nil, err
	case c.ephemeral != nil && subtle.ConstantTimeCompare(secret, c.ephemeral.Bytes()) == 1:
		return c.ephemeral.ECDH(theirs)
	case identity.ExchangeKey(public) == c.link.theirs && c.link.shared != nil:
		return c.link.shared, nil
	}
	return c.link.own.Shared(identity.ExchangeKey(public))
}

func (*curve) DHLen() int     { return noise.DH25519.DHLen() }
func (*curve) DHName() string { return noise.DH25519.DHName() }
