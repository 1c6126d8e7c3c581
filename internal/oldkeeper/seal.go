package keeper

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"hash"
	"math/rand/v2"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A slot is where a keeper files a fact. It tells the keeper nothing about the key.
type slot [12]byte

func readSlot(r *wire.Reader) (s slot) {
	copy(s[:], r.Take(len(s)))
	return s
}

// A sealer hides facts from their keepers.
type sealer struct {
	aead   cipher.AEAD
	slots  hash.Hash
	nonces *rand.ChaCha8 // seeded at each boot, so an old disk cannot repeat a nonce
}

func newSealer(secret identity.Seed, nonces *rand.ChaCha8) sealer {
	key := secret.Derive("seal")
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // the key has the right length
	}
	slotKey := secret.Derive("slot")
	return sealer{aead, hmac.New(sha256.New, slotKey[:]), nonces}
}

func (s *sealer) slot(key string) slot {
	s.slots.Reset()
	s.slots.Write([]byte(key))
	return slot(s.slots.Sum(nil))
}

// seal makes the record of a fact, or of its deletion if the value is nil.
func (s *sealer) seal(key string, value []byte) record {
	rec := record{slot: s.slot(key)}
	if value != nil {
		plain := append(wire.AppendBytes([]byte{storeVersion}, key), value...)
		nonce := make([]byte, chacha20poly1305.NonceSize, len(plain)+recordOverhead)
		_, _ = s.nonces.Read(nonce) // never fails
		rec.sealed = s.aead.Seal(nonce, nonce, plain, rec.slot[:])
	}
	return rec
}

func (s *sealer) open(rec record) (key string, value []byte, ok bool) {
	r := wire.NewReader(rec.sealed)
	nonce := r.Take(chacha20poly1305.NonceSize)
	if r.Err() != nil {
		return "", nil, false
	}
	plain, err := s.aead.Open(nil, nonce, r.Rest(), rec.slot[:])
	r = wire.NewReader(plain)
	version, key, value := r.Byte(), string(r.Bytes(len(plain))), r.Rest()
	return key, value, err == nil && version == storeVersion && strings.HasPrefix(key, Facts) && len(value) > 0
}
