package inbox

import (
	"crypto/sha256"
	"encoding/binary"

	"harborline.example/voltmesh/internal/identity"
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

// likenessOf is none for a letter with no hash of a key. Nor has a question one: new keys have none of the answers
// to the first try, and cannot count any that come, so theirs must be asked again.
func (t *ids) likenessOf(from identity.Name, e *entry) likeness {
	trailer := e.tail().Unmarked()
	if !trailer.HasKey() || len(trailer.Fields().Ask) > 0 {
		return likeness{}
	}
	hash := sha256.New()
	hash.Write(wire.AppendBytes(binary.BigEndian.AppendUint64(nil, t.salt), from))
	hash.Write(e.body())
	hash.Write([]byte(trailer))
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
	c.likeness = in.ids.likenessOf(s.name, c.entry)
	if i := in.ids.fromOlderKeys(c.likeness, c.number.Term.Generation()); i >= 0 {
		c.entry = nil
		if first := in.byKey[in.ids.Key(i)]; first != nil && in.onlyHere(first) {
			c.refused, c.era, c.likeness = true, noEra, likeness{}
		}
	}
	return &c
}
