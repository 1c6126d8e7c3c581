package post

import (
	"crypto/subtle"
	"time"

	"golang.org/x/crypto/blake2b"
	"golang.org/x/crypto/chacha20poly1305"

	"harborline.example/voltmesh/internal/mesh/field"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// A text and its receipt are four datagrams, whose tags take a sixth of a slow radio. So on a very thin way a tag is short:
// eight zeros, which thin links leave out, and eight bytes of BLAKE2b under a key that serves one datagram.
// Only a guess can forge that, once in 2^64 tries, each of which the receiver must make itself. It makes 64 a second at most, so
// a year of trying succeeds with a chance of 2^-33. It makes none for a peer that it has not asked for short tags.
const (
	shortTagSize = chacha20poly1305.Overhead - relay.TagZeros
	// A peer that has restarted takes none, so its word counts only this long.
	shortTagsFor = 5 * time.Minute

	wrongTagBurst, wrongTagGap = 64, time.Second / 64
)

// A tagForm is how one datagram is sealed.
type tagForm struct {
	thin  bool // its way is, so the sender asks for short tags
	short bool // which says that the sender takes them too
}

// shortTags is what two nodes have said of those.
type shortTags struct {
	taken       bool          // this node has said that it takes them
	theirs      tagForm       // of the peer's last datagram
	theirsUntil time.Duration // or 0
}

// tagFormFor is short if the peer takes that, and either end knows that the way is thin. A silent one may take none any more.
func (s *Service) tagFormFor(now time.Duration, p *peer) (f tagForm) {
	if !s.mayUseShortTags(now) {
		return f
	}
	t := &p.tags
	f.thin = s.relay.Limit(p.address).Thin >= field.VeryThin
	f.short = now < t.theirsUntil && p.silences == 0 && (t.theirs.thin || t.theirs.short && f.thin)
	t.taken = t.taken || f.thin || f.short
	return f
}

// mayUseShortTags is false for a while after a wrong one. Its sender could use up the tries that every answer would need.
func (s *Service) mayUseShortTags(now time.Duration) bool {
	return s.wrongTagsUntil == 0 || now >= s.wrongTagsUntil+shortTagsFor
}

// sealShort appends to a datagram's front.
func (c *pair) sealShort(front, nonce, text, authenticated []byte) []byte {
	pad, b := PadOf(&c.key, nonce), append(front, text...)
	hidden := b[len(front):]
	pad.XOR(hidden, 0)
	return append(append(b, make([]byte, relay.TagZeros)...), pad.shortTag(authenticated, hidden)...)
}

// openShort decrypts in place, if the tag is right.
func (s *Service) openShort(now time.Duration, p *peer, nonce, sealed, authenticated []byte) (text []byte, genuine bool) {
	if !p.tags.taken || s.wrongTagsUntil >= now+wrongTagBurst*wrongTagGap {
		return nil, false
	}
	pad, text := PadOf(&p.cipher.key, nonce), sealed[:len(sealed)-chacha20poly1305.Overhead]
	if subtle.ConstantTimeCompare(pad.shortTag(authenticated, text), sealed[len(sealed)-shortTagSize:]) != 1 {
		s.wrongTagsUntil = max(s.wrongTagsUntil, now) + wrongTagGap
		return nil, false
	}
	pad.XOR(text, 0)
	return text, true
}

// shortTag is keyed by the second half of the stream's block 0, which ChaCha20-Poly1305 never uses.
func (p *Pad) shortTag(authenticated, hidden []byte) []byte {
	var block [blockSize]byte
	p.stream().XORKeyStream(block[:], block[:])
	mac, err := blake2b.New(shortTagSize, block[blockSize/2:])
	if err != nil {
		panic(err) // the sizes are right
	}
	mac.Write(wire.AppendBytes(nil, authenticated))
	mac.Write(hidden)
	return mac.Sum(nil)
}
