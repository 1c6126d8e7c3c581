package mail

import (
	"crypto/hmac"
	"crypto/sha256"

	"harborline.example/voltmesh/internal/wire"
)

const (
	tagSize = 16
	keySize = 10 // of those bytes, the ones that stand for the idempotency key
)

// A tag recognises an offer that is made again. It stands for the idempotency key, and then for the destination and
// the body. It is zero if the offer had no key. No disk is needed to work it out, so it is also the message's id.
type tag [tagSize]byte

func (b *Box) newTag(o *Offer) (t tag) {
	if o.IdempotencyKey != "" {
		mac := hmac.New(sha256.New, b.tagKey[:])
		mac.Write(wire.AppendBytes(nil, o.IdempotencyKey))
		copy(t[:keySize], mac.Sum(nil))
		mac.Write(wire.AppendBytes(nil, o.To))
		mac.Write(o.Body)
		copy(t[keySize:], mac.Sum(nil))
	}
	return t
}

func (t tag) keyed() bool { return t != tag{} }

// size is what the tag adds to a body.
func (t tag) size() int {
	if t.keyed() {
		return tagSize
	}
	return 0
}

func (t tag) append(b []byte) []byte { return append(wire.AppendBool(b, t.keyed()), t[:t.size()]...) }

func readTag(r *wire.Reader) (t tag) {
	if r.Bool() {
		copy(t[:], r.Take(tagSize))
	}
	return t
}

func (t tag) indexKey() string { return repeatKeys + string(t[:keySize]) }

// indexRepeat makes a tag stand for that letter. Of twins the later counts, unless the other is known to have arrived.
func (b *Box) indexRepeat(id position, t tag) {
	if !t.keyed() {
		return
	}
	arrived := func(id position) bool {
		res, settled := b.result(id)
		return settled && res.fate == delivered
	}
	twin, same, found := b.findRepeat(t)
	if !found || same && twin != id && !arrived(twin) && (twin.boot < id.boot || arrived(id)) && b.letters[twin] == nil {
		b.store.Put(t.indexKey(), append(id.append(nil), t[keySize:]...))
	}
}

// findRepeat returns the letter that was accepted with a tag's key, and whether it was the same message.
func (b *Box) findRepeat(t tag) (id position, same, found bool) {
	if !t.keyed() {
		return position{}, false, false
	}
	r := wire.NewReader(b.store.Get(t.indexKey()))
	id = readPosition(r)
	same = string(r.Rest()) == string(t[keySize:])
	return id, same, r.Err() == nil
}

// outshone reports whether a twin speaks for the id of a letter.
func (b *Box) outshone(id position, t tag) bool {
	twin, same, found := b.findRepeat(t)
	return found && same && twin != id
}

func (b *Box) forgetRepeat(id position, t tag) {
	if indexed, _, found := b.findRepeat(t); found && indexed == id {
		b.store.Delete(t.indexKey())
	}
}
