package feed

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// A Cursor is how far a reader has come in each series.
type Cursor [2]Trail

// Join moves the cursor on to wherever another has come.
func (c *Cursor) Join(other Cursor) {
	for n := range c {
		c[n].join(&other[n])
	}
}

// HalfOpenPart returns the positions that pass only what was listed while the node was half open.
func (c Cursor) HalfOpenPart() (part Cursor) {
	for n := range c {
		for _, p := range c[n].Positions() {
			if p.Scope != AllTerms {
				part[n].add(p)
			}
		}
	}
	return part
}

// simple reports whether the first positions say all, without their terms. Earlier releases had only those.
func (c *Cursor) simple() bool {
	return !slices.ContainsFunc(c[:], func(t Trail) bool {
		return t.list[0].In != t.list[0].At.Term || t.list[0].Scope != AllTerms || t.list[1] != Position{} || t.unchecked
	})
}

func (p Position) append(b []byte) []byte { return p.Also.Append(p.At.Append(b, mark.Mark{}), p.At) }

func readPosition(r *wire.Reader) Position {
	at := mark.Read(r, mark.Mark{})
	return Position{In: at.Term, At: at, Also: mark.Read(r, at)}
}

// These bits lie above the number of a trail's positions. Only a node that has been half open sets them.
const hasScopes, hasOrigin = 16, 32

// Append encodes the cursor.
func (c Cursor) Append(b []byte) []byte {
	if b = c[1].list[0].append(c[0].list[0].append(b)); c.simple() {
		return b
	}
	for n := range c {
		all := c[n].Positions()
		scoped := slices.ContainsFunc(all, func(p Position) bool { return p.Scope != AllTerms })
		b = append(b, byte(len(all))|wire.Bit(scoped, hasScopes)|wire.Bit(c[n].unchecked, hasOrigin))
		for i, p := range all {
			if b = p.In.Append(b); i > 0 {
				b = p.append(b)
			}
			if scoped {
				b = append(b, byte(p.Scope))
			}
		}
		if c[n].unchecked {
			b = c[n].origin.append(b)
		}
	}
	return b
}

// ReadCursor decodes a cursor, and takes it through any fork that has come to light since it was made.
func ReadCursor(r *wire.Reader, log *maillog.Log) Cursor {
	c := readSimple(r)
	if r.Len() > 0 {
		c.readRest(r)
	}
	if log.HalfOpen() {
		return c
	}
	if c[0].unchecked {
		c.rewind(log)
	}
	return c.throughForks(log)
}

func readSimple(r *wire.Reader) (c Cursor) {
	c[0].list[0] = readPosition(r)
	c[1].list[0] = readPosition(r)
	return c
}

func (c *Cursor) readRest(r *wire.Reader) {
	for n := range c {
		p, head := c[n].list[0], r.Int(hasOrigin|hasScopes|len(c[n].list))
		c[n] = Trail{}
		for i := range head % hasScopes {
			in := mark.ReadTerm(r)
			if i > 0 {
				p = readPosition(r)
			}
			if p.In = in; head&hasScopes != 0 {
				p.Scope = Scope(r.Int(int(OwnTermButEarly)))
			}
			c[n].add(p)
		}
		if head&hasOrigin != 0 {
			c[n].origin = readOrigin(r)
		}
	}
}

func (c Cursor) throughForks(log *maillog.Log) Cursor {
	for n := range c {
		for i := range c[n].Positions() {
			for _, fork := range log.Past.Forks() {
				if p := &c[n].list[i]; fork.Own(p.At) {
					p.At, p.Also = fork.Start(), log.Key(p.At)
				}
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

// purpose tells a simple cursor from another, as both end in a list of boots.
func (l List) purpose(simple bool) byte { return byte(l) | wire.Bit(!simple, 0x80) }

// latest is the highest mark that a trail shows the node to have made. It may be only the start of a term.
func (t *Trail) latest() (latest mark.Mark) {
	for _, p := range t.Positions() {
		latest = mark.Max(latest, mark.Max(p.At, mark.Mark{Term: p.In}))
	}
	return latest
}

// basisOf looks like two boots that no log has, as those are odd.
func basisOf(log *maillog.Log, in mark.Term) uint64 { return log.Basis(in) &^ (1<<32 | 1) }

// rebase gives the present term the positions of a lost one that began with just what this did.
func (c *Cursor) rebase(log *maillog.Log, basis uint64) {
	for n := range c {
		for _, p := range c[n].Positions() {
			if p.Scope == AllTerms && p.In < log.Term() && !log.Past.HadAll(p.In) && basis != 0 && basis == basisOf(log, p.In) {
				c[n].add(Position{In: log.Term(), At: p.At})
				break
			}
		}
	}
}

// Format returns the cursor as clients see it. It names the boots that led to it, in case its own is lost, and the basis
// of its term, in case that is.
func (c Cursor) Format(log *maillog.Log, list List) string {
	c[0].unchecked = log.HalfOpen()
	b := c.Append(nil)
	if !c[0].unchecked {
		b = c.appendOrigin(b, log)
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(b, log.MAC(list.purpose(c.simple()), b)))
}

func (c *Cursor) appendOrigin(b []byte, log *maillog.Log) []byte {
	for _, boot := range log.Ancestors(mark.Max(c[0].latest(), c[1].latest())) {
		b = binary.BigEndian.AppendUint32(b, boot)
	}
	if c[0].index(log.Term(), AllTerms) >= 0 || c[1].index(log.Term(), AllTerms) >= 0 {
		if basis := basisOf(log, log.Term()); basis != 0 {
			b = binary.BigEndian.AppendUint64(b, basis)
		}
	}
	return b
}

// Parse reads a client's cursor, where "" is the start. One that is ahead of the log closes that.
func Parse(now time.Duration, log *maillog.Log, list List, text string) (Cursor, error) {
	if text == "" {
		return Cursor{}, nil
	}
	text, _, _ = strings.Cut(text, namesMark)
	b, err := base64.RawURLEncoding.DecodeString(text)
	n := len(b) - macSize
	if err != nil || n < 0 {
		return Cursor{}, mail.ErrBadCursor
	}
	r := wire.NewReader(b[:n])
	c := readSimple(r)
	switch mac := binary.BigEndian.Uint64(b[n:]); {
	case mac == log.MAC(list.purpose(true), b[:n]):
		r.Take(r.Len() % 4) // some have a byte of flags
	case mac == log.MAC(list.purpose(false), b[:n]):
		c.readRest(r)
	default:
		return Cursor{}, mail.ErrBadCursor
	}
	if !c[0].unchecked {
		c[0].origin = readBoots(r, r.Len()/4)
		c[0].unchecked, c[0].brought = true, true
	}
	basis := c[0].basis()
	if !log.HalfOpen() {
		c.rewind(log)
		c = c.throughForks(log)
	}
	for n := range c {
		if !log.Guard.Vouch(now, c[n].latest(), list == Inbox && n == 0, "a client's cursor") {
			return Cursor{}, log.Closed(now)
		}
	}
	if !log.HalfOpen() {
		c.rebase(log, basis)
	}
	return c, nil
}
