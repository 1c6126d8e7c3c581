package inbox

import (
	"crypto/sha256"
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A sender with new keys gives a repeat another tag. Its content is the same, and ends in a hash of the idempotency key.

// A likeness stands for a sender and the content that was taken from it, under a secret of the node's. So whoever has stolen the
// old keys can forestall a letter only by delivering it. A new letter has that of another less than once in 10^11.
type likeness [7]byte

func (l likeness) some() bool { return l != likeness{} }

func readLikeness(r *wire.Reader) (l likeness) {
	if copy(l[:], r.Take(len(l))); !l.some() {
		r.Fail()
	}
	return l
}

// likenessOf is none for no fingerprint.
func (t *ids) likenessOf(from identity.Name, f letter.Fingerprint) likeness {
	if f.None() {
		return likeness{}
	}
	return t.hashFrom(from, f[:])
}

func (t *ids) hashFrom(from identity.Name, parts ...[]byte) likeness {
	hash := sha256.New()
	hash.Write(wire.AppendBytes(binary.BigEndian.AppendUint64(nil, t.salt), from))
	for _, part := range parts {
		hash.Write(part)
	}
	return likeness(hash.Sum(nil))
}

// fromOlderKeys returns the first row with that likeness from before those keys, or -1. Few names ever get new keys, so it has no index.
func (t *ids) fromOlderKeys(like likeness, keys identity.Generation) int {
	for i := 0; keys > 0 && like.some() && i < t.Len(); i++ {
		if t.Row(i).likeness == like && t.Shared(i).keys < keys {
			return i
		}
	}
	return -1
}

// unlessRepeated returns the verdict on a whole letter that can be taken. A repeat gets no entry. It is unknown while one lost
// disk would take the first try unread.
func (in *Inbox) unlessRepeated(s *source, c record) *record {
	body, trailer, keys := c.entry.body(), c.entry.tail(), c.number.Term.Generation()
	c.likeness = in.ids.likenessOf(s.name, letter.FingerprintOf(body, trailer))
	i := in.ids.fromOlderKeys(c.likeness, keys)
	if i < 0 && keys > 0 && c.likeness.some() { // v0.6 hashed the content itself
		i = in.ids.fromOlderKeys(in.ids.hashFrom(s.name, body, []byte(trailer.Unmarked())), keys)
	}
	if i >= 0 {
		c.entry = nil
		if first := in.byKey[in.ids.Key(i)]; first != nil && in.onlyHere(first) {
			c.refused, c.era, c.likeness = true, noEra, likeness{}
		}
	}
	return &c
}

// firstTry returns the verdict that took a letter from its sender's older keys, if a question's fingerprint shows one.
// Nothing is written for the repeat: it may not be in turn, and its body would get no entry if it still came.
func (in *Inbox) firstTry(s *source, q question) *verdict {
	i := in.ids.fromOlderKeys(in.ids.likenessOf(s.name, q.fingerprint), q.number.Term.Generation())
	if i < 0 {
		return nil
	}
	return in.recollect(s, q.tag, in.ids.Key(i), in.ids.Shared(i))
}

// mayRepeat reports whether older keys of its sender can have sent the letter too.
func (q question) mayRepeat() bool { return q.number.Term.Generation() > 0 && q.tag.Keyed() }

// keepFingerprint is for the report on the refusal that such a cancel is about to get.
func (s *source) keepFingerprint(q question) {
	if !q.mayRepeat() || !q.cancel && !q.bar || len(s.fingerprints) >= maxStops {
		return
	}
	if s.fingerprints == nil {
		s.fingerprints = map[mark.Mark]letter.Fingerprint{}
	}
	s.fingerprints[q.number] = q.fingerprint
}

// weighFirstTries takes the refusal of a letter for which firstTry has found nothing. That proves nothing if the sender or this
// node ran v0.6 at the time of either try, and a letter that may have been read must not be called expired.
func (in *Inbox) weighFirstTries(s *source, q question, refusal letter.Report) letter.Report {
	keys := q.number.Term.Generation()
	if !q.mayRepeat() || !q.cancel && !q.bar || refusal.Nobody || q.fingerprint == letter.NoRepeat {
		return refusal
	}
	for i, t := 0, &in.ids; s.last != nil && i < t.Len(); i++ { // a row does not show its sender
		if g := t.Shared(i); t.Row(i).likeness.some() && g.keys < keys && (!g.comparable || q.fingerprint.None()) {
			return letter.Report{Number: q.number, Verdict: letter.Unknown}
		}
	}
	refusal.NoFirstTry = true
	return refusal
}
