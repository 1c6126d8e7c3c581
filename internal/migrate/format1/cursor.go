package format1

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// A Cursor is the positions that a client has passed. They need not be the first few: mail to oneself had a series of
// its own, and a cursor stepped over entries that were held back. The zero value has passed none.
type Cursor struct {
	floor  uint64 // every boot below it
	passed map[uint64]spans
}

// Passed reports whether the cursor has passed a position.
func (c Cursor) Passed(p Position) bool { return p.Boot < c.floor || c.passed[p.Boot].has(p.N) }

// Beyond reports whether the cursor has passed some position after that one.
func (c Cursor) Beyond(p Position) bool {
	for boot, list := range c.passed {
		if n := len(list); n > 0 && p.Compare(Position{boot, list[n-1].to - 1}) < 0 {
			return true
		}
	}
	return p.Boot < c.floor
}

// Next returns the first position from that one on that the cursor has not passed.
func (c Cursor) Next(p Position) Position {
	if p.Boot < c.floor {
		p = Position{c.floor, 1}
	}
	for _, s := range c.passed[p.Boot] {
		if s.has(p.N) {
			p.N = s.to
		}
	}
	return p
}

func (c *Cursor) add(boot uint64, list spans) { put(&c.passed, boot, c.passed[boot].with(list)) }

// With returns a cursor that has passed what either has.
func (c Cursor) With(other Cursor) Cursor {
	both := Cursor{max(c.floor, other.floor), maps.Clone(c.passed)}
	for boot, list := range other.passed {
		both.add(boot, list)
	}
	return both
}

// Passing returns a cursor that has passed those positions and no others.
func Passing(positions []Position) (c Cursor) {
	byBoot := map[uint64]spans{}
	for _, p := range positions {
		byBoot[p.Boot] = append(byBoot[p.Boot], only(p.N)...)
	}
	for boot, list := range byBoot {
		c.add(boot, list)
	}
	return c
}

// Append encodes the cursor. It is not format 1's own encoding.
func (c Cursor) Append(b []byte) []byte {
	boots := slices.DeleteFunc(slices.Sorted(maps.Keys(c.passed)), func(boot uint64) bool { return boot < c.floor })
	b = binary.AppendUvarint(binary.BigEndian.AppendUint64(b, c.floor), uint64(len(boots)))
	for _, boot := range boots {
		b = c.passed[boot].append(binary.BigEndian.AppendUint64(b, boot))
	}
	return b
}

// ReadCursor decodes one.
func ReadCursor(r *wire.Reader) Cursor {
	c := Cursor{floor: r.Uint64()}
	for range r.Int(r.Len()) {
		c.add(r.Uint64(), readSpans(r))
	}
	return c
}

// A Feed is what a cursor is for.
type Feed string

// The feeds.
const (
	Inbox    Feed = entryKeys
	Outcomes Feed = eventKeys
)

// ParseCursor reads a cursor that a node with those keys gave out under format 1.
func ParseCursor(keys identity.Keys, feed Feed, text string) (c Cursor, ok bool) {
	const macSize = 6
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) < macSize {
		return Cursor{}, false
	}
	key := keys.Secret("voltmesh cursors")
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte(feed))
	mac.Write(raw[macSize:])
	if !hmac.Equal(raw[:macSize], mac.Sum(nil)[:macSize]) {
		return Cursor{}, false
	}
	return decodeCursor(feed, raw[macSize:])
}

func decodeCursor(feed Feed, b []byte) (c Cursor, ok bool) {
	r := wire.NewReader(b)
	if r.Byte() != 1 {
		r.Fail()
	}
	if r.Bool() {
		c.floor, _ = r.Uint64(), r.Uint64()
	}
	// What it knew of the node's history is of no more use.
	_, _, _ = r.Uint64(), r.Uvarint(), r.Bool()
	if feed == Inbox {
		_, _, _, _, _ = r.Uint64(), readList(r), r.Uvarint(), r.Uvarint(), r.Uvarint()
		for range r.Int(maxList) {
			_, _, _, _ = r.Take(6), r.Uvarint(), r.Uvarint(), r.Uvarint()
		}
		r.Take(6 * r.Int(maxList))
	} else {
		r.Take(7 * r.Int(maxList))
	}
	for r.Len() > 0 {
		if boot, end := r.Uint64(), readNumber(r); end == 0 {
			c.add(boot, readSpans(r))
		} else {
			c.add(boot, spans{{1, end}})
		}
	}
	return c, r.Close() == nil
}
