package link

import (
	"bytes"
	"crypto/cipher"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// Each direction of a session steps to its next key on its own, as in QUIC. The step is one-way, so a key that is
// stolen opens no older packets. A packet's kind says whether its key is an even or an odd one, and numbering goes on,
// so a step costs no packet and nothing above the link sees it.
//
// The receiver cannot miss a whole key, because the sender steps only from one of which a packet has been acknowledged.
const (
	keyLife = 2 * time.Minute
	// oldKeyLife is how long a packet may be held up behind one with the next key.
	oldKeyLife = 4 * longestStall
)

// A key is one direction's cipher.
type key struct {
	cipher.AEAD
	odd bool
}

func newKey(secret []byte, odd bool) key {
	aead, err := chacha20poly1305.New(secret)
	if err != nil {
		panic(err) // the secret has the right length
	}
	return key{aead, odd}
}

// next is REKEY of the Noise specification, section 4.2.
func (k key) next() key {
	lastNonce := append(make([]byte, 4), bytes.Repeat([]byte{0xff}, 8)...)
	secret := k.Seal(nil, lastNonce, make([]byte, chacha20poly1305.KeySize), nil)
	defer clear(secret)
	return newKey(secret[:chacha20poly1305.KeySize], !k.odd)
}

func (k key) kind() byte {
	if k.odd {
		return kindSealedOdd
	}
	return kindSealed
}

// keys are those of one session.
type keys struct {
	seal, open, old    key
	sealFrom, openFrom time.Duration // when each came into use
	unproven           uint32        // the first packet under seal, or 0 once that or a later one has been acknowledged
	firstNumber        uint32        // of the packet that brought open into use
}

// sealer is the key for a packet that is sent now.
func (k *keys) sealer(now time.Duration, number uint32) key {
	if now-k.sealFrom >= keyLife && k.unproven == 0 {
		k.seal, k.sealFrom, k.unproven = k.seal.next(), now, number
	}
	return k.seal
}

// acknowledged takes the highest number that the friend has opened.
func (k *keys) acknowledged(number uint32) {
	if number >= k.unproven {
		k.unproven = 0
	}
}

// unseal opens a packet in place.
func (k *keys) unseal(now time.Duration, number uint32, nonce, packet []byte) (plain []byte, genuine bool) {
	header, sealed := packet[:sealedHeader], packet[sealedHeader:]
	genuine = k.opens(now, number, packet[0]&kindMask == kindSealedOdd, func(use key) bool {
		var err error
		plain, err = use.Open(sealed[:0], nonce, sealed, header)
		return err == nil
	})
	return plain, genuine
}

// opens tries the key that a packet names. Only a genuine packet brings the next key into use.
func (k *keys) opens(now time.Duration, number uint32, odd bool, try func(key) bool) bool {
	if k.old.AEAD != nil && now-k.openFrom > oldKeyLife {
		k.old = key{}
	}
	use, stepped := k.open, false
	if odd != use.odd {
		if use, stepped = k.old, number > k.firstNumber; stepped {
			use = k.open.next()
		}
	}
	if use.AEAD == nil || !try(use) {
		return false
	}
	if stepped {
		k.old, k.open, k.openFrom, k.firstNumber = k.open, use, now, number
	}
	return true
}
