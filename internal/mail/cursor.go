package mail

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

const (
	cursorVersion = 1
	cursorTagSize = 6
)

// A cursor says how far a client has read in each boot's series. So it stays right when a disk goes back in time,
// and when an earlier boot's entries turn up late.
type cursor struct {
	marks     []mark // by boot
	floor     bootID // earlier boots were read to the end, and their marks were dropped
	era       era    // in which the floor was set
	testimony testimony
	account   account     // of the inbox
	told      toldResults // of the outcomes
}

// A mark is the entries of one boot that a cursor has passed. They are one span, unless it has stepped over some.
type mark struct {
	boot   bootID
	passed []span
}

// append is brief for the usual mark. Others have a 0 in place of its end.
func (m mark) append(b []byte) []byte {
	if b = m.boot.append(b); len(m.passed) == 1 && m.passed[0].from == everything.from {
		return binary.AppendUvarint(b, m.passed[0].to)
	}
	return appendSpans(append(b, 0), m.passed)
}

func readMark(r *wire.Reader) mark {
	boot, end := readBoot(r), readNumber(r)
	if end == 0 {
		return mark{boot, readSpans(r, maxAckedSpans+maxCursorSpans)}
	}
	return mark{boot, []span{{everything.from, end}}}
}

// everything is all the numbers that an entry can have.
var everything = span{1, maxNumber}

func (c *cursor) find(boot bootID) (int, bool) {
	return slices.BinarySearchFunc(c.marks, boot, func(m mark, boot bootID) int { return cmp.Compare(m.boot, boot) })
}

func (c *cursor) passed(boot bootID) []span {
	if i, marked := c.find(boot); marked {
		return c.marks[i].passed
	}
	return nil
}

func (c *cursor) mark(m mark) {
	if i, ok := c.find(m.boot); ok {
		c.marks[i] = m
	} else {
		c.marks = slices.Insert(c.marks, i, m)
	}
}

func (b *Box) cursorTag(prefix string, body []byte) []byte {
	mac := hmac.New(sha256.New, b.cursorKey[:])
	mac.Write([]byte(prefix))
	mac.Write(body)
	return mac.Sum(nil)[:cursorTagSize]
}

func (b *Box) formatCursor(prefix string, c cursor) string {
	body := wire.AppendBool([]byte{cursorVersion}, c.floor != 0)
	if c.floor != 0 {
		body = c.era.append(c.floor.append(body))
	}
	inbox := prefix == inboxKeys
	body = b.testify(inbox).append(body)
	if inbox {
		c.account.skipped = b.freedAhead(&c)
		body = c.account.append(body)
	} else {
		body = c.told.append(body)
	}
	for _, m := range c.marks {
		body = m.append(body)
	}
	return base64.RawURLEncoding.EncodeToString(append(b.cursorTag(prefix, body), body...))
}

// parseCursor also hears the cursor's testimony. Only one that is read on from can vouch, as acknowledgements may lag.
func (b *Box) parseCursor(prefix, text string, reading bool) (c cursor, err error) {
	if text != "" {
		if c, err = b.readCursor(prefix, text); err == nil {
			c.testimony.sure = c.testimony.sure && reading
			b.hearTestimony(c.testimony)
			if prefix == inboxKeys {
				b.hearReader(c)
				b.hearAccount(&c.account, reading)
			} else {
				b.hearTold(&c)
			}
		}
	}
	if b.phase != open {
		return cursor{}, ErrCatchingUp
	}
	return c, err
}

func (b *Box) readCursor(prefix, text string) (c cursor, err error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(raw) < cursorTagSize || !hmac.Equal(raw[:cursorTagSize], b.cursorTag(prefix, raw[cursorTagSize:])) {
		return c, ErrBadCursor
	}
	r := wire.NewReader(raw[cursorTagSize:])
	if r.Byte() != cursorVersion {
		r.Fail()
	}
	if r.Bool() {
		c.floor, c.era = readBoot(r), readEra(r)
	}
	c.testimony = readTestimony(r)
	if prefix == inboxKeys {
		c.account = readAccount(r)
	} else {
		c.told = readToldResults(r)
	}
	for r.Len() > 0 {
		c.mark(readMark(r))
	}
	if r.Close() != nil {
		return cursor{}, ErrBadCursor
	}
	if !b.owns(c.era) && !b.attested().has(c.era) {
		c.floor = 0 // boots may since have come in any order; better to repeat than to miss
	}
	c.era = b.plain
	return c, nil
}
