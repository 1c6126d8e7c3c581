package post

import (
	"encoding/binary"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/mesh/relay"
)

// A Pad is the key stream with which XChaCha20-Poly1305 hides one text. It is as secret as that seal's key, and authenticates nothing.
type Pad struct {
	Key   [chacha20.KeySize]byte
	Count uint64
}

// PadOf takes the key and the nonce of a seal.
func PadOf(key *[chacha20.KeySize]byte, nonce []byte) Pad {
	const front = 16
	subkey, err := chacha20.HChaCha20(key[:], nonce[:front])
	if err != nil {
		panic(err) // the sizes are right
	}
	return Pad{[chacha20.KeySize]byte(subkey), binary.BigEndian.Uint64(nonce[front:])}
}

const blockSize = 64

func (p *Pad) stream() *chacha20.Cipher {
	c, err := chacha20.NewUnauthenticatedCipher(p.Key[:], binary.BigEndian.AppendUint64(make([]byte, 4, chacha20.NonceSize), p.Count))
	if err != nil {
		panic(err) // likewise
	}
	return c
}

// XOR hides or shows, in place, the part of a text that begins that far into it.
func (p *Pad) XOR(part []byte, offset int) {
	c := p.stream()
	c.SetCounter(1 + uint32(offset/blockSize)) // block 0 is the tag's key
	skipped := make([]byte, offset%blockSize, blockSize)
	c.XORKeyStream(skipped, skipped)
	c.XORKeyStream(part, part)
}

// Hidden is what a relay can see of a sealed packet: the Count of its pad, and its text under that. It is empty if the packet is malformed.
func Hidden(packet *relay.Packet) (count uint64, text []byte) {
	h, size, err := readHeader(packet.Payload)
	if end := len(packet.Payload) - chacha20poly1305.Overhead; err == nil && size < end {
		if h.encloses {
			h.count = 0
		}
		return h.count, packet.Payload[size:end]
	}
	return 0, nil
}
