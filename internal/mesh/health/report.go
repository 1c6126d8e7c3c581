// Package health lets an office ask every node how it is. Nothing of it is written to a disk.
//
// A question is a few bytes that anyone could send. The answer is sealed for the key to which the authority has given the right,
// so nobody else learns more than a trace would show. It has counts, and never a name.
package health

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Longer texts and lists are cut short.
const mostVersion, mostWarnings, mostCode = 80, 12, 24

// A Report is what a node says of itself. Its texts are the node's own, and so may hold anything.
type Report struct {
	Version            string
	Warnings           []string // their codes, the gravest first
	Friends, FriendsUp int
	FullLinks          int
	Uptime             time.Duration
}

func (r Report) append(b []byte) []byte {
	b = append(b, byte(r.Friends), byte(r.FriendsUp), byte(r.FullLinks))
	b = binary.AppendUvarint(b, uint64(r.Uptime/time.Second))
	warnings := r.Warnings[:min(len(r.Warnings), mostWarnings)]
	b = append(wire.AppendBytes(b, r.Version[:min(len(r.Version), mostVersion)]), byte(len(warnings)))
	for _, code := range warnings {
		b = wire.AppendBytes(b, code[:min(len(code), mostCode)])
	}
	return b
}

// readReport skips what a later version has added.
func readReport(in *wire.Reader) Report {
	r := Report{Friends: int(in.Byte()), FriendsUp: int(in.Byte()), FullLinks: int(in.Byte())}
	r.Uptime, r.Version = time.Duration(in.Int(1<<31-1))*time.Second, string(in.Bytes(mostVersion))
	for range in.Int(mostWarnings) {
		r.Warnings = append(r.Warnings, string(in.Bytes(mostCode)))
	}
	return r
}

// A challenge is new in each sweep, so that no old answer can be played back.
type challenge [4]byte

// The nonce of an answer is the challenge and then a salt of the node's, as a challenge can be played back.
const saltSize = chacha20poly1305.NonceSize - len(challenge{})

// cipherOf derives the key for one node's answers to an office. Either of the two gives the other's key.
func cipherOf(self *identity.Self, other identity.ExchangeKey, node identity.Name) (cipher.AEAD, error) {
	shared, err := self.Keys.Shared(other)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Key(sha256.New, shared, self.Authority[:], "voltmesh health 1 "+string(node), chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.New(key)
}

// keyWithRight returns the key of a node that may ask.
func keyWithRight(notices *identity.Notices, id wire.ID) (_ identity.ExchangeKey, ok bool) {
	for _, d := range notices.Decrees() {
		if name := identity.Name(d.Subject); d.Kind == identity.HealthDecree && len(d.Body) == len(identity.ExchangeKey{}) && name.ID() == id {
			key, held := identity.ExchangeKey([]byte(d.Body)), notices.Of(name)
			return key, held == nil || !notices.Revoked(name) && held[0].Keys.Exchange == key
		}
	}
	return identity.ExchangeKey{}, false
}
