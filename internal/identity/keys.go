package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
)

// A Seed is the one secret from which a node's keys, or an authority's, are derived.
type Seed [32]byte

// A VerifyKey is an Ed25519 public key.
type VerifyKey [ed25519.PublicKeySize]byte

// An ExchangeKey is an X25519 public key.
type ExchangeKey [32]byte

// A Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// PublicKeys are the keys that a certificate binds to a name.
type PublicKeys struct {
	Verify   VerifyKey
	Exchange ExchangeKey
}

// Keys are private keys.
type Keys struct {
	sign     ed25519.PrivateKey
	exchange *ecdh.PrivateKey
}

// NewKeys derives the keys of a seed.
func NewKeys(seed Seed) Keys {
	sign, exchange := seed.Derive("voltmesh signing key"), seed.Derive("voltmesh exchange key")
	private, err := ecdh.X25519().NewPrivateKey(exchange[:])
	if err != nil {
		panic(err) // X25519 takes any 32 bytes
	}
	return Keys{ed25519.NewKeyFromSeed(sign[:]), private}
}

// Derive gives an independent secret for each purpose.
func (s Seed) Derive(purpose string) Seed { return sha256.Sum256(append(s[:], purpose...)) }

// Public returns the public halves.
func (k Keys) Public() PublicKeys {
	return PublicKeys{VerifyKey(k.sign.Public().(ed25519.PublicKey)), ExchangeKey(k.exchange.PublicKey().Bytes())}
}

// Secret derives a key for one purpose, which only the holder of these keys can derive again.
func (k Keys) Secret(purpose string) Seed { return Seed(k.sign.Seed()).Derive(purpose) }

// ExchangeSecret is the X25519 private key, for the Noise handshake.
func (k Keys) ExchangeSecret() []byte { return k.exchange.Bytes() }

// Shared is the X25519 secret that these keys have in common with peer.
func (k Keys) Shared(peer ExchangeKey) ([]byte, error) {
	public, err := ecdh.X25519().NewPublicKey(peer[:])
	if err != nil {
		return nil, err
	}
	return k.exchange.ECDH(public)
}

// Sign signs message. The purpose keeps a signature on one kind of thing from passing for another.
func (k Keys) Sign(purpose string, message []byte) Signature {
	return Signature(ed25519.Sign(k.sign, signedBytes(purpose, message)))
}

// Verify checks what Sign made.
func (k VerifyKey) Verify(purpose string, message []byte, signature Signature) bool {
	return ed25519.Verify(k[:], signedBytes(purpose, message), signature[:])
}

func signedBytes(purpose string, message []byte) []byte {
	return append([]byte(purpose+"\x00"), message...)
}

// Dice returns a generator of numbers that must not repeat, but need not be secret.
func Dice(s Seed) *rand.Rand {
	return rand.New(rand.NewPCG(binary.BigEndian.Uint64(s[:]), binary.BigEndian.Uint64(s[8:])))
}
