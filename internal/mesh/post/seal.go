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
	classMask      = 3
	certificateBit = 4

	maxHeader = 1 + relay.MaxAnchorsSize + identity.MaxCertificate + 8 + binary.MaxVarintLen64

	// This does not compile if the longest datagram would not fit a packet.
	_ = uint(relay.MaxPayload - maxHeader - MaxPayload - chacha20poly1305.Overhead)
)

// A header is the clear but authenticated front of a datagram.
type header struct {
	class       Class
	anchors     relay.Anchors // the sender's, so that a reply needs no look-up
	certificate *identity.Certificate
	boot, count uint64 // the nonce. The boot is random, so an old disk can't make one repeat.
}

func (h header) append(b []byte) []byte {
	if h.certificate == nil {
		b = h.anchors.Append(append(b, byte(h.class)))
	} else {
		b = h.certificate.Append(h.anchors.Append(append(b, byte(h.class)|certificateBit)))
	}
	return binary.AppendUvarint(binary.BigEndian.AppendUint64(b, h.boot), h.count)
}

// readHeader also returns the header's length.
func readHeader(datagram []byte) (h header, size int, err error) {
	in := wire.NewReader(datagram)
	flags := in.Int(classMask | certificateBit)
	h.class, h.anchors = Class(flags&classMask), relay.ReadAnchors(in)
	if flags&certificateBit != 0 {
		h.certificate = new(identity.ReadCertificate(in))
	}
	h.boot, h.count = in.Uint64(), in.Uvarint()
	return h, len(datagram) - in.Len(), in.Err()
}

// nonce holds the sender's ID, so that a datagram sent back to its sender does not open.
func (h header) nonce(from wire.ID) []byte {
	b := make([]byte, 0, chacha20poly1305.NonceSizeX)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(from)), h.boot), h.count)
}

// pairCipher derives the key that two nodes share from their certified keys alone. A first contact thus needs no
// round trip, and a conversation costs each end one public-key step.
func pairCipher(self identity.Self, peer identity.Certificate) (cipher.AEAD, error) {
	shared, err := self.Keys.Shared(peer.Keys.Exchange)
	if err != nil {
		return nil, err
	}
	a, b := self.Certificate.Name, peer.Name
	key, err := hkdf.Key(sha256.New, shared, self.Authority[:], "voltmesh post 1 "+string(min(a, b)+" "+max(a, b)), chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.NewX(key)
}
