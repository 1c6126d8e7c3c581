package post

import (
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// What is wrapped is sealed like a datagram, but has any length and no way of its own: a third node brings it.
// It begins with its sender's certificate, as the two may never have met.

// WrapOverhead is the most that Wrap adds.
const WrapOverhead = identity.MaxCertificate + 16 + chacha20poly1305.Overhead

// wrapPurpose begins as nothing does that a datagram's seal covers.
const wrapPurpose = "\xffvoltmesh wrapped 1"

func wrapNonce(from wire.ID, unique []byte) []byte {
	return append(binary.BigEndian.AppendUint64(nil, 1<<63|uint64(from)), unique...) // an ID has 48 bits
}

// CanWrap reports whether a name's key is known.
func (s *Service) CanWrap(to identity.Name) bool {
	p := s.known(to.ID())
	return p != nil && p.Name == to && s.ready(p)
}

// Recall asks for the key of a name that may have been off for long. Tries count from 0.
func (s *Service) Recall(now time.Duration, name identity.Name, try int) {
	s.Directory.Recall(now, name.ID(), try)
}

// Wrap seals data for a name. It returns nil unless CanWrap is true of that.
func (s *Service) Wrap(to identity.Name, data []byte) []byte {
	if !s.CanWrap(to) {
		return nil
	}
	p := s.known(to.ID())
	s.count++
	p.used = true
	unique := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.boot), s.count)
	front := append(s.self.Certificate.Append(make([]byte, 0, WrapOverhead+len(data))), unique...)
	return p.cipher.Seal(front, wrapNonce(s.id, unique), data, []byte(wrapPurpose))
}

var (
	// ErrUntrusted says that something is wrapped with keys that this node does not believe. A notice may yet change that.
	ErrUntrusted = errors.New("its keys are not trusted")
	errBadSeal   = errors.New("it is not sealed for this node by that name")
)

// Unwrap opens what that name has wrapped for this node, with keys that are not out. An answer can then be wrapped.
func (s *Service) Unwrap(from identity.Name, wrapped []byte) (data []byte, _ error) {
	in := wire.NewReader(wrapped)
	certificate, unique := identity.ReadCertificate(in), in.Take(16)
	if in.Err() != nil || certificate.Name != from {
		return nil, errBadSeal
	}
	if !s.self.Trusts(certificate) {
		return nil, ErrUntrusted
	}
	p := s.meet(certificate)
	if s.refuses(from) {
		return nil, ErrUntrusted
	}
	if s.peers.put(p); !s.CanWrap(from) {
		return nil, errBadSeal
	}
	data, err := p.cipher.Open(nil, wrapNonce(from.ID(), unique), in.Rest(), []byte(wrapPurpose))
	switch {
	case err != nil && p.Keys != certificate.Keys: // it knows the name by others
		return nil, ErrUntrusted
	case err != nil:
		return nil, errBadSeal
	}
	p.used = true
	return data, nil
}
