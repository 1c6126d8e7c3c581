// Package bulletin brings signed warnings to every node, from friend to friend and with no routes.
//
// Every node holds the same small set: the authority's permit for each sender, and the latest bulletin on each of that
// sender's latest topics. A bulletin stays in the set after it has ended, so that nobody can bring it back. Friends
// compare their sets when a session opens, and then pass on what is news. Nothing is sent on a timer.
package bulletin

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// Limits on a bulletin.
const (
	MaxBody         = 1000
	LeastLifetime   = time.Second
	DefaultLifetime = 6 * time.Hour
	MostLifetime    = 7 * 24 * time.Hour
)

// A bulletin is what its sender signs.
type bulletin struct {
	number    uint64        // its place in its sender's order
	topic     uint64        // a later bulletin on the topic takes its place
	lifetime  time.Duration // 0 for a withdrawal
	body      []byte
	signature identity.Signature
}

func (b *bulletin) id() string { return "bulletin-" + hex.EncodeToString(b.signature[:8]) }

func (b *bulletin) appendClaim(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(to, b.number), b.topic)
	return wire.AppendBytes(wire.AppendMillis(to, b.lifetime), b.body)
}

// claimUnder names the permit too. So a name that loses its right, and gets it again, begins with no bulletins.
func (b *bulletin) claimUnder(p identity.Permit) []byte { return b.appendClaim(p.Signature[:]) }

func (b *bulletin) append(to []byte) []byte { return append(b.appendClaim(to), b.signature[:]...) }

func readBulletin(r *wire.Reader) (b bulletin) {
	b.number, b.topic, b.lifetime, b.body = r.Uint64(), r.Uint64(), wire.Millis(r), slices.Clone(r.Bytes(MaxBody))
	if copy(b.signature[:], r.Take(len(b.signature))); b.lifetime > MostLifetime {
		r.Fail()
	}
	return b
}

// An age says how long ago a bulletin was sent. It is sure if monotonic clocks have counted all of that time. One
// that has been through a restart rests on the time of day, which a small router may not know.
type age struct {
	time.Duration
	sure bool
}

func (a age) append(b []byte) []byte {
	return wire.AppendBool(wire.AppendMillis(b, a.Duration), a.sure)
}

func readAge(r *wire.Reader) age { return age{min(wire.Millis(r), MostLifetime), r.Bool()} }

// An entry is a bulletin at one node.
type entry struct {
	bulletin
	sentAt time.Duration
	sure   bool
	owed   slots // to the friends that lack it
}

func (e *entry) inForce(now time.Duration) bool { return now-e.sentAt < e.lifetime }

func (e *entry) age(now time.Duration) age { return age{min(now-e.sentAt, e.lifetime), e.sure} }

// mend takes a friend's count of the age, and reports whether that was better. A sure count beats one that is not, and
// never changes. Of two others, the greater is right.
func (e *entry) mend(now time.Duration, a age) bool {
	if e.sure || !a.sure && a.Duration <= e.age(now).Duration+time.Second {
		return false
	}
	e.sentAt, e.sure = now-a.Duration, a.sure
	return true
}

// slots has a bit for each link.
type slots uint64

func (s slots) has(slot int) bool { return s>>slot&1 == 1 }

func (s *slots) set(slot int, to bool) { *s = *s&^(1<<slot) | slots(wire.Bit(to, 1))<<slot }
