package mail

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
