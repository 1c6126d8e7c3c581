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
	if !b.owns(c.era) {
		c.floor = 0 // boots may since have come in any order; better to repeat than to miss
	}
	c.era = b.plain
	return c, nil
}

// A series is a kind of entry that clients read in order.
type series struct {
	prefix    string
	shown     uint64            // the last entry of this boot that may be read
	shownTwin uint64            // and of its twin
	freed     map[bootID][]span // these entries are gone
	dense     bool              // stop at a hole, because a friend may yet fill it
	porous    bool              // step over a hole, because a late friend may fill it
	withheld  func(at position, value []byte) bool
}

// A visitor is given an entry that a cursor passes, and reports whether it counts toward the limit.
type visitor func(c *cursor, at position, value []byte) (listed bool)

// list visits at most limit entries after a cursor, and returns the cursor to go on from.
func (b *Box) list(s series, after string, limit int, visit visitor) (string, error) {
	c, err := b.parseCursor(s.prefix, after, true)
	if err != nil {
		return "", err
	}
	if s.prefix == inboxKeys {
		b.openAccount(&c)
	}
	for boot, ok := b.nextBoot(s.prefix, c.floor); ok && limit > 0; boot, ok = b.nextBoot(s.prefix, boot+1) {
		if s.prefix == inboxKeys && b.outran(&c, boot) {
			continue
		}
		limit = b.listBoot(s, &c, boot, limit, visit)
		for len(c.marks) > maxCursorMarks && c.marks[0].boot < min(boot, b.self.boot, b.self.boot.twin(), b.firstHeld()) {
			c.floor, c.marks = max(c.floor, c.marks[0].boot+1), c.marks[1:]
		}
	}
	return b.formatCursor(s.prefix, c), nil
}

// listBoot moves a cursor on through one boot's entries, and returns what is left of the limit.
func (b *Box) listBoot(s series, c *cursor, boot bootID, limit int, visit visitor) int {
	passed, shown := unite(s.freed[boot], c.passed(boot)), uint64(maxNumber)
	if boot == b.self.boot {
		shown = s.shown
	} else if boot == b.self.boot.twin() {
		shown = s.shownTwin
	}
	for _, ahead := range everything.without(passed) {
		last := ahead.to == everything.to
		for key, value := range b.store.Scan(boot.key(s.prefix), position{boot, ahead.from}.key(s.prefix)) {
			at := positionOfKey(key, s.prefix)
			if !ahead.has(at.n) || at.n > shown || !b.live(boot) && s.dense && at.n != ahead.from {
				break
			}
			step := only(at.n)
			if last && (!s.porous || len(passed) >= maxCursorSpans) {
				step.from = ahead.from // numbers that have no entry are passed too
			}
			if ahead.from = step.to; s.withheld != nil && s.withheld(at, value) {
				continue
			}
			further := unite(passed, []span{step})
			if limit == 0 || len(further) > max(len(passed), maxCursorSpans) {
				return limit
			}
			passed = further
			if c.mark(mark{boot, passed}); visit(c, at, value) {
				limit--
			}
		}
	}
	return limit
}

// nextBoot returns the first boot from that one on that has an entry.
func (b *Box) nextBoot(prefix string, from bootID) (bootID, bool) {
	for key := range b.store.Scan(prefix, from.key(prefix)) {
		return bootOfKey(key, prefix), true
	}
	return 0, false
}
