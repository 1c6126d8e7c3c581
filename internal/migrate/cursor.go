package migrate

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"strings"

	"harborline.example/voltmesh/internal/migrate/format1"
	"harborline.example/voltmesh/internal/wire"
)

// A position is where an entry or an outcome is listed.
type position struct {
	round uint64
	at    format1.Position
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.round, q.round), p.at.Compare(q.at))
}

func (p position) place() position { return p }

// A cursor is how far a reader has come in the past, and in what has come since.
type cursor struct {
	saved   format1.Cursor // what it had read under format 1
	through position
	later   string
}

// Each cursor that a Past gives out has the first prefix, since a further round may come. Format 2 gave out those with
// the second, which have only the saved part, and the box's own once a reader had passed all of round 0.
const (
	cursorPrefix    = "2."
	oldCursorPrefix = "1."
	macSize         = 8
)

func (p *Past) mac(prefix string, feed format1.Feed, b []byte) uint64 {
	return p.log.MAC(prefix[0], append([]byte(feed), b...))
}

func (p *Past) format(feed format1.Feed, c cursor) string {
	b := c.through.at.Append(binary.AppendUvarint(c.saved.Append(nil), c.through.round))
	b = binary.BigEndian.AppendUint64(b, p.mac(cursorPrefix, feed, b))
	return cursorPrefix + base64.RawURLEncoding.EncodeToString(b) + "." + c.later
}

// parse takes any text that it does not know for one of the box's own cursors.
func (p *Past) parse(feed format1.Feed, text string) cursor {
	if text == "" {
		return cursor{}
	}
	for _, prefix := range [...]string{cursorPrefix, oldCursorPrefix} {
		rest, prefixed := strings.CutPrefix(text, prefix)
		if !prefixed {
			continue
		}
		rest, later, _ := strings.Cut(rest, ".")
		b, err := base64.RawURLEncoding.DecodeString(rest)
		if n := len(b) - macSize; err == nil && n >= 0 && binary.BigEndian.Uint64(b[n:]) == p.mac(prefix, feed, b[:n]) {
			r := wire.NewReader(b[:n])
			c := cursor{saved: format1.ReadCursor(r), later: later}
			if prefix == cursorPrefix {
				c.through = position{r.Uvarint(), format1.ReadPosition(r)}
			}
			return c
		}
	}
	if saved, ok := format1.ParseCursor(p.self.Keys, feed, text); ok {
		return cursor{saved: saved}
	}
	return cursor{through: position{round: 1}, later: text}
}
