package keeper

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"slices"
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

func (s *sealer) nonce() []byte {
	nonce := make([]byte, chacha20poly1305.NonceSize)
	_, _ = s.nonces.Read(nonce) // never fails
	return nonce
}

// seal makes the record of a fact, or of its deletion if the value is nil.
func (s *sealer) seal(key string, value []byte) record {
	if value == nil {
		return record{slot: s.slot(key)}
	}
	return s.sealTailFirst(s.nonce(), key, value, 0)
}

// sealTailFirst puts the last bytes of the value at the front, so that they can be sealed before the rest is known.
func (s *sealer) sealTailFirst(nonce []byte, key string, value []byte, tail int) record {
	rec, head := record{slot: s.slot(key)}, len(value)-tail
	plain := append(plainFront(tail, value[head:]), append(wire.AppendBytes(nil, key), value[:head]...)...)
	rec.sealed = s.aead.Seal(slices.Clip(nonce), nonce, plain, rec.slot[:])
	return rec
}

// sealFront returns how a record begins, given the start of a tail of that size. It holds no tag, and the cipher is a
// stream, so the nonce is still good for one record with that front.
func (s *sealer) sealFront(nonce []byte, tail int, start []byte) []byte {
	sealed := s.aead.Seal(slices.Clip(nonce), nonce, plainFront(tail, start), nil)
	return sealed[:len(sealed)-s.aead.Overhead()]
}

func plainFront(tail int, start []byte) []byte {
	return append(binary.AppendUvarint([]byte{storeVersion}, uint64(tail)), start...)
}

func (s *sealer) open(rec record) (key string, value []byte, ok bool) {
	r := wire.NewReader(rec.sealed)
	nonce := r.Take(chacha20poly1305.NonceSize)
	if r.Err() != nil {
		return "", nil, false
	}
	plain, err := s.aead.Open(nil, nonce, r.Rest(), rec.slot[:])
	r = wire.NewReader(plain)
	version, tail, key := r.Byte(), r.Bytes(len(plain)), string(r.Bytes(len(plain)))
	value = slices.Concat(r.Rest(), tail)
	return key, value, err == nil && version == storeVersion && strings.HasPrefix(key, Facts) && len(value) > 0
}
