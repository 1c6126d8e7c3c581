package feed

import (
	"encoding/base64"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Cursor is how far a reader has come in each series.
type Cursor [2]Position

// A Position is the key of the last item that was passed. After a fork, a position on the node's own branch goes back
// to where the branches part, as the lost branch is listed first. Also is then how far it had come on the own branch.
// It is likewise how far it had come in a stretch that a catch-up missed, whose items may be listed again.
type Position struct{ At, Also mark.Mark }

// Passed reports whether a reader at this position has had the item.
func (p Position) Passed(item *Item) bool {
	return !p.At.Less(item.Key) || p.passedAside(item.Key) || p.passedAside(item.Alias)
}

func (p Position) passedAside(key mark.Mark) bool {
	return !key.None() && key.Term == p.Also.Term && key.Place <= p.Also.Place && maillog.OnOwnBranch(key) == maillog.OnOwnBranch(p.Also)
}

// passedInALaterTerm does not go by an own branch, as a fork sets Also whatever was missing.
func (p Position) passedInALaterTerm(log *maillog.Log, key mark.Mark) bool {
	return !key.None() && !maillog.OnOwnBranch(p.Also) && log.WentMissingAfter(key, p.Also.Term)
}

// Join moves the cursor on to wherever another has come.
func (c *Cursor) Join(other Cursor) {
	for n := range c {
		c[n].Also = mark.Max(c[n].Also, other[n].Also)
		c[n].At = mark.Max(c[n].At, other[n].At)
	}
}

// Append encodes the cursor.
func (c Cursor) Append(b []byte) []byte {
	for _, p := range c {
		b = p.Also.Append(p.At.Append(b, mark.Mark{}), p.At)
	}
	return b
}

// ReadCursor decodes a cursor, and takes it through any fork that has come to light since it was made.
func ReadCursor(r *wire.Reader, log *maillog.Log) Cursor { return readCursor(r).throughForks(log) }

func readCursor(r *wire.Reader) (c Cursor) {
	for n := range c {
		c[n].At = mark.Read(r, mark.Mark{})
		c[n].Also = mark.Read(r, c[n].At)
	}
	return c
}

func (c Cursor) throughForks(log *maillog.Log) Cursor {
	for n := range c {
		for _, fork := range log.Forks() {
			if fork.Own(c[n].At) {
				c[n] = Position{fork.Start(), log.Key(c[n].At)}
			}
		}
	}
	return c
}

// A List says which of a node's lists a cursor is for.
type List byte

// The lists.
const (
	Inbox    List = 'i'
	Outcomes List = 'o'
	Outbox   List = 'w'
)

const macSize = 8

// Format returns the cursor as clients see it. It names the boots that led to it, in case its own is lost. Before those
// it may say which positions may have moved on while something before them was missing.
func (c Cursor) Format(log *maillog.Log, list List) string {
	b := c.Append(nil)
	var earlier byte
	for n, p := range c {
		earlier |= wire.Bit(p.At.Term != log.Term() && log.Missed(p.At), 1<<n)
	}
	if earlier != 0 {
		b = append(b, earlier)
	}
	for _, boot := range log.Ancestors(mark.Max(c[0].At, c[1].At)) {
		b = binary.BigEndian.AppendUint32(b, boot)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(b, log.MAC(byte(list), b)))
}

// Parse reads a client's cursor, where "" is the start. One that is ahead of the log closes that.
func Parse(now time.Duration, log *maillog.Log, list List, text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	n := len(b) - macSize
	if err != nil || n < 0 || binary.BigEndian.Uint64(b[n:]) != log.MAC(byte(list), b[:n]) {
		return Cursor{}, mail.ErrBadCursor
	}
	r := wire.NewReader(b[:n])
	c := readCursor(r)
	var earlier byte
	if r.Len()%4 != 0 {
		earlier = r.Byte()
	}
	var ancestors []uint32
	for r.Len() > 0 {
		ancestors = append(ancestors, r.Uint32())
	}
	for n := range c {
		at := log.Rewind(c[n].At, ancestors)
		if c[n].At = at; earlier&(1<<n) == 0 && log.Missed(at) {
			c[n].Also = mark.Max(c[n].Also, at)
		}
	}
	c = c.throughForks(log)
	for n, p := range c {
		if !log.Vouch(now, p.At, list == Inbox && n == 0, "a client's cursor") {
			return Cursor{}, log.Closed(now)
		}
	}
	return c, nil
}
