package bulletin

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A name may send or replace Burst bulletins at once, and then one in each Gap. It may always withdraw one.
const (
	Burst = 10
	Gap   = time.Minute
)

// mostRepeats keeps two running copies of one sender from outbidding each other for ever; see repeatAbove.
const mostRepeats = 4

const signingPurpose = "voltmesh bulletin 1"

// Refusals.
var (
	ErrNotAllowed = errors.New(`this node may not send bulletins: at the authority run "voltmesh network allow NAME --bulletins", and announce what it prints`)
	ErrBadOffer   = fmt.Errorf("a bulletin is not blank, has up to %d bytes, and lasts from 1 s to 7 days", MaxBody)
	ErrNoSuch     = errors.New("this node has sent no such bulletin, or has since replaced or withdrawn it")
	ErrKeyReused  = errors.New("that key is of another bulletin, or of one that has been replaced or withdrawn")
	ErrTooMany    = fmt.Errorf("nodes remember a name's last %d bulletins, and the oldest is still in force", Kept)
)

// TooSoon refuses a bulletin for that long.
type TooSoon time.Duration

func (TooSoon) Error() string {
	return fmt.Sprintf("a name may send %d bulletins at once, and then one a minute", Burst)
}

// An Offer is a bulletin to be sent.
type Offer struct {
	Body     []byte
	Lifetime time.Duration // 0 for that of the bulletin that it replaces, or else the default
	Replaces string        // optional: the id of a bulletin, which it ends
	Key      string        // optional: a repeat sends nothing, and gives the same id. A replacement needs none, as its repeat is refused.
}

// Send signs a bulletin and starts it on its way. It keeps the body.
func (b *Board) Send(now time.Duration, wall time.Time, o Offer) (id string, _ error) {
	if len(bytes.TrimSpace(o.Body)) == 0 || len(o.Body) > MaxBody || o.Lifetime != 0 && o.Lifetime < LeastLifetime || o.Lifetime > MostLifetime {
		return "", ErrBadOffer
	}
	return b.issue(now, wall, o)
}

func (b *bulletin) withdraws() bool { return b.lifetime == 0 }

// Withdraw ends one of this node's bulletins everywhere.
func (b *Board) Withdraw(now time.Duration, wall time.Time, id string) error {
	if id == "" {
		return ErrNoSuch
	}
	_, err := b.issue(now, wall, Offer{Replaces: id})
	return err
}

// Withhold keeps what this node sends from now on from its friends, until the result is called. A sender that lost power
// before it had saved a bulletin which others have would give a repeat of the call a later start.
func (b *Board) Withhold() (release func()) {
	var last uint64
	if s := b.own(); s != nil {
		last = s.lastNumber()
	}
	b.withheld = append(b.withheld, last)
	return func() {
		i := slices.Index(b.withheld, last)
		b.withheld = slices.Delete(b.withheld, i, i+1)
		if s := b.own(); s != nil {
			s.warned = 0
		}
		b.wakeAll()
	}
}

func (b *Board) lastToPass(s *sender) uint64 {
	if len(b.withheld) == 0 || s != b.own() {
		return math.MaxUint64
	}
	return slices.Min(b.withheld)
}

// MayLackOwn reports whether this node may send, and cannot tell how far its numbers have come if it has lost its file.
func (b *Board) MayLackOwn() bool {
	s := b.own()
	if s == nil || len(s.entries) == 0 {
		return s != nil && (s.known == 0 || s.highest > 0)
	}
	return s.known != 0 && s.lastNumber() < s.highest
}

// own is this node as a sender, or nil if it may not send.
func (b *Board) own() *sender {
	if s := b.find(b.self.Certificate.Name.ID()); b.maySend(s) && s.permit.Keys == b.self.Certificate.Keys {
		return s
	}
	return nil
}

func (b *Board) issue(now time.Duration, wall time.Time, o Offer) (id string, _ error) {
	s := b.own()
	if s == nil {
		return "", ErrNotAllowed
	}
	news := bulletin{number: s.nextNumber(now, wall), lifetime: cmp.Or(o.Lifetime, DefaultLifetime).Truncate(time.Millisecond), body: o.Body}
	switch {
	case o.Replaces != "":
		i := slices.IndexFunc(s.entries, func(e *entry) bool { return e.id() == o.Replaces })
		if i < 0 || s.entries[i].withdraws() {
			return "", ErrNoSuch
		}
		if news.topic, news.replaces = s.entries[i].topic, true; o.Body == nil {
			news.lifetime = 0
		} else if o.Lifetime == 0 {
			news.lifetime = s.entries[i].lifetime
		}
	case o.Key != "":
		// Half of the topic stands for the key, and half for the terms. So other terms under a forgotten key begin another.
		key := hash([]byte(o.Key)) >> 32
		news.topic = key<<32 | hash(append(wire.AppendMillis(nil, news.lifetime), news.body...))>>32
		if had := s.onTopic(news.topic); had != nil && bytes.Equal(had.body, news.body) && had.lifetime == news.lifetime {
			return had.id(), nil
		} else if slices.ContainsFunc(s.entries, func(e *entry) bool { return e.topic>>32 == key }) {
			return "", ErrKeyReused
		}
	default:
		news.topic = hash(news.appendClaim(nil))
	}
	if len(s.entries) == Kept && o.Replaces == "" && s.entries[0].inForce(now) {
		return "", fmt.Errorf("%w: replace or withdraw %s", ErrTooMany, s.entries[0].id())
	}
	if !news.withdraws() { // a topic has one withdrawal, so the rate of the rest bounds those too
		if wait := b.sent.Take(now, 1, Burst, Gap); wait > 0 {
			return "", TooSoon(wait)
		}
	}
	return b.sign(now, s, news, age{sure: o.Key == "" || o.Replaces != "" || b.hasAllOwn(s)}).id(), nil
}

func (b *Board) sign(now time.Duration, s *sender, news bulletin, a age) *entry {
	news.signature = b.self.Keys.Sign(signingPurpose, news.claimUnder(s.permit))
	e := b.add(now, s, news, a)
	e.repeats = mostRepeats
	return e
}

// nextNumber goes on as a clock does, so that it is also above those of bulletins that the sender has lost and that friends have
// yet to give back. If the time of day is behind, the ages of those that it has stand in for that.
func (s *sender) nextNumber(now time.Duration, wall time.Time) uint64 {
	number := uint64(max(0, wall.UnixMicro()))
	for _, e := range s.entries {
		number = max(number, e.number+1+uint64((now-e.sentAt+min(e.guessed, MostLifetime)).Microseconds()))
	}
	return number
}

// repeatAbove signs a replacement or a withdrawal again, when an earlier one that the sender had lost turns up with a higher number.
func (b *Board) repeatAbove(now time.Duration, s *sender, e *entry, number uint64) {
	news := e.bulletin
	news.number = max(number, s.lastNumber()) + 1
	b.sign(now, s, news, e.age(now)).repeats = e.repeats - 1
}

// hasAllOwn reports whether every friend has shown that it holds no bulletin of this node's which the board lacks. Until then
// a call with a key may repeat one that was lost with a disk or never saved, and whose age counts.
func (b *Board) hasAllOwn(s *sender) bool {
	friends := 1
	if b.Friends != nil {
		friends = b.Friends()
	}
	return bits.OnesCount64(uint64(s.compared|s.known)) >= friends && s.highest <= s.lastNumber()
}

// lastNumber is 0 if it has no bulletin.
func (s *sender) lastNumber() uint64 {
	if len(s.entries) == 0 {
		return 0
	}
	return s.entries[len(s.entries)-1].number
}

func hash(b []byte) uint64 {
	sum := sha256.Sum256(b)
	return binary.BigEndian.Uint64(sum[:])
}
