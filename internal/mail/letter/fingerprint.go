package letter

import (
	"crypto/sha256"
	"encoding/binary"
)

// A Fingerprint stands for a letter's idempotency key and content. Unlike a tag, it is the same under any keys of the sender.
// A cancel has no content, so it carries this. The zero value stands for none.
type Fingerprint [16]byte

// NoRepeat stands in for the fingerprint of a letter that has a tag, but that no destination would take for a repeat.
var NoRepeat = Fingerprint{1}

// FingerprintOf is none for a letter with no hash of a key. Nor has a question one: new keys have none of the answers
// to the first try, and cannot count any that come, so theirs must be asked again.
func FingerprintOf(body []byte, t Trailer) Fingerprint {
	if t = t.Unmarked().withoutRole(); !t.HasKey() || len(t.Fields().Ask) > 0 {
		return Fingerprint{}
	}
	hash := sha256.New()
	hash.Write(binary.AppendUvarint(nil, uint64(len(body))))
	hash.Write(body)
	hash.Write([]byte(t))
	return Fingerprint(hash.Sum(nil))
}

// None reports whether it is the zero value.
func (f Fingerprint) None() bool { return f == Fingerprint{} }

func (f Fingerprint) field() field {
	if f.None() {
		return field{}
	}
	return field{fieldFingerprint, f[:]}
}
