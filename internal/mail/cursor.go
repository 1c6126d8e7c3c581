package mail

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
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
	marks []position // by boot
	floor bootID     // earlier boots were read to the end, and their marks were dropped
	era   era        // in which the floor was set
}

func (c *cursor) find(boot bootID) (int, bool) {
	return slices.BinarySearchFunc(c.marks, boot, func(p position, boot bootID) int { return cmp.Compare(p.boot, boot) })
}

func (c *cursor) mark(p position) {
	if i, ok := c.find(p.boot); ok {
		c.marks[i] = p
	} else {
		c.marks = slices.Insert(c.marks, i, p)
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
	for _, p := range c.marks {
		body = p.append(body)
	}
	return base64.RawURLEncoding.EncodeToString(append(b.cursorTag(prefix, body), body...))
}

func (b *Box) parseCursor(prefix, text string) (c cursor, err error) {
	if b.phase != open {
		return c, ErrCatchingUp
	}
	if text == "" {
		return c, nil
	}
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
	for r.Len() > 0 {
		c.mark(readPosition(r))
	}
	if r.Close() != nil {
		return cursor{}, ErrBadCursor
	}
	if !b.owns(c.era) {
		c.floor = 0 // boots may since have come in any order; better to repeat than to miss
	}
	return c, nil
}

// A series is a kind of entry that clients read in order.
type series struct {
	prefix    string
	shown     uint64            // the last entry of this boot that may be read
	shownTwin uint64            // and of its twin
	freed     map[bootID]uint64 // entries up to these are gone
	dense     bool              // stop at a hole, because a friend may yet fill it
}

// list visits at most limit entries after a cursor, and returns the cursor to go on from.
func (b *Box) list(s series, after string, limit int, visit func(at position, value []byte) (listed bool)) (string, error) {
	c, err := b.parseCursor(s.prefix, after)
	if err != nil {
		return "", err
	}
	for boot, ok := b.nextBoot(s.prefix, c.floor); ok && limit > 0; boot, ok = b.nextBoot(s.prefix, boot+1) {
		if s.prefix == inboxKeys && b.outran(&c, boot) {
			continue
		}
		at, shown, live := position{boot, s.freed[boot]}, s.shown, boot == b.self.boot
		if boot == b.self.boot.twin() {
			shown, live = s.shownTwin, true
		}
		if i, marked := c.find(boot); marked {
			at.n = max(at.n, c.marks[i].n)
		}
		for key, value := range b.store.Scan(boot.key(s.prefix), position{boot, at.n + 1}.key(s.prefix)) {
			n := positionOfKey(key, s.prefix).n
			if limit == 0 || live && n > shown || !live && s.dense && n != at.n+1 {
				break
			}
			at.n = n
			if c.mark(at); visit(at, value) {
				limit--
			}
		}
		for len(c.marks) > maxCursorMarks && c.marks[0].boot < min(boot, b.self.boot, b.self.boot.twin()) {
			c.floor, c.era, c.marks = max(c.floor, c.marks[0].boot+1), b.self.era, c.marks[1:]
		}
	}
	return b.formatCursor(s.prefix, c), nil
}

// nextBoot returns the first boot from that one on that has an entry.
func (b *Box) nextBoot(prefix string, from bootID) (bootID, bool) {
	for key := range b.store.Scan(prefix, from.key(prefix)) {
		return bootOfKey(key, prefix), true
	}
	return 0, false
}
