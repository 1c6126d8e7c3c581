package post

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

const (
	classBits      = 2
	certificateBit = 1
	enclosureBit   = 2
	thinBit        = 4
	refusalBit     = 8

	// The count takes 8 bytes at most for the first 2^54 datagrams of a boot.
	maxHeader = 1 + identity.MaxCertificate + 8 + 8

	// This does not compile if the longest datagram would not fit a packet.
	_ = uint(relay.MaxPayload - maxHeader - MaxPayload - chacha20poly1305.Overhead)
)

// A header is the clear but authenticated front of a datagram. All but its count and class recur, and those come last.
type header struct {
	class       Class
	encloses    bool
	thin        bool // see tagForm
	refusal     bool // see tellRival
	certificate *identity.Certificate
	boot, count uint64 // the nonce. The boot is random, so an old disk can't make one repeat.
}

// append also returns the length of the part that recurs.
func (h header) append(b []byte) (_ []byte, head int) {
	flags := wire.Bit(h.certificate != nil, certificateBit) | wire.Bit(h.encloses, enclosureBit) | wire.Bit(h.thin, thinBit) | wire.Bit(h.refusal, refusalBit)
	if b = append(b, flags); h.certificate != nil {
		b = h.certificate.Append(b)
	}
	b = binary.BigEndian.AppendUint64(b, h.boot)
	return binary.AppendUvarint(b, h.count<<classBits|uint64(h.class)), len(b)
}

// authenticated is what a datagram's seal covers besides its text: the sender's anchors, and the header.
// It is valid until the next call.
func (s *Service) authenticated(anchors relay.Anchors, header []byte) []byte {
	s.scratch = append(anchors.Append(s.scratch[:0]), header...)
	return s.scratch
}

// readHeader also returns the header's length.
func readHeader(datagram []byte) (h header, size int, err error) {
	in := wire.NewReader(datagram)
	flags := in.Byte()
	if h.encloses, h.thin, h.refusal = flags&enclosureBit != 0, flags&thinBit != 0, flags&refusalBit != 0; flags&certificateBit != 0 {
		h.certificate = new(identity.ReadCertificate(in))
	}
	h.boot, h.count = in.Uint64(), in.Uvarint()
	h.class, h.count = Class(h.count&(1<<classBits-1)), h.count>>classBits
	return h, len(datagram) - in.Len(), in.Err()
}

// nonce holds the sender's ID, so that a datagram sent back to its sender does not open.
func (h header) nonce(from wire.ID) []byte {
	b := make([]byte, 0, chacha20poly1305.NonceSizeX)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(from)), h.boot), h.count)
}

type pair struct {
	cipher.AEAD
	key    [chacha20poly1305.KeySize]byte
	theirs identity.ExchangeKey
}

// open decrypts a datagram's text in place. One that has come direct has no tag, so its link must have proved this pair's key.
func (c *pair) open(packet *relay.Packet, nonce, sealed, authenticated []byte) (text []byte, genuine bool) {
	if packet.VouchedBy == nil {
		text, err := c.Open(sealed[:0], nonce, sealed, authenticated)
		return text, err == nil
	}
	pad := PadOf(&c.key, nonce)
	pad.XOR(sealed, 0)
	return sealed, *packet.VouchedBy == c.theirs
}

// pairCipher derives the key that two nodes share from their certified keys alone. A first contact thus needs no
// round trip, and a conversation costs each end one public-key step.
func pairCipher(self identity.Self, name identity.Name, key identity.ExchangeKey) (*pair, error) {
	shared, err := self.Keys.Shared(key)
	if err != nil {
		return nil, err
	}
	a, b := self.Certificate.Name, name
	secret, err := hkdf.Key(sha256.New, shared, self.Authority[:], "voltmesh post 1 "+string(min(a, b)+" "+max(a, b)), chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.NewX(secret)
	return &pair{aead, [chacha20poly1305.KeySize]byte(secret), key}, err
}
