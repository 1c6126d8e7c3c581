package mail

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A time of day is believed only between 2020 and 2080, in Unix seconds.
const (
	earliestWall = 1_577_836_800
	latestWall   = 3_471_292_800
)

func plausible(wall time.Time) bool { return wall.Unix() >= earliestWall && wall.Unix() < latestWall }

// A bootFact is the clock that one boot's deadlines are set by. It starts with that boot, and later boots keep it
// running for as long as they hold its letters.
type bootFact struct {
	reading time.Duration
	wall    time.Time // at that reading
	after   []bootID  // blind boots that are known to have come before
}

func (f bootFact) encode() []byte {
	b := appendMillis(nil, f.reading.Truncate(time.Millisecond))
	return appendList(binary.BigEndian.AppendUint64(b, uint64(f.wall.UnixMilli())), f.after)
}

func decodeBootFact(b []byte) (bootFact, error) {
	r := wire.NewReader(b)
	f := bootFact{readMillis(r), time.UnixMilli(int64(r.Uint64())), readList[bootID](r, maxBlindBoots)}
	return f, r.Close()
}

// A clock is a bootFact that runs.
type clock struct {
	boot    bootID
	origin  time.Duration // when it read zero, on this boot's monotonic clock
	basis   time.Duration // the stored reading that it was started from
	after   []bootID
	letters int
}

type clocks struct {
	list      []*clock
	wall      time.Time // when they were last written
	writtenAt time.Duration
	refreshAt time.Duration
}

// clock returns a boot's clock, and starts it if need be.
func (b *Box) clock(now time.Duration, boot bootID) *clock {
	if c := b.runningClock(boot); c != nil {
		return c
	}
	c, wall := &clock{boot: boot, origin: now}, b.host.Wall().Round(0)
	if boot == b.self.boot {
		c.origin, c.after = b.bootedAt, b.past.blind
	} else if f, err := decodeBootFact(b.store.Get(boot.key(bootKeys))); err == nil {
		c.origin, c.basis, c.after = b.originOf(f, now, wall), f.reading, f.after
	}
	b.clocks.list = append(b.clocks.list, c)
	b.writeClocks(now, wall)
	return c
}

func (b *Box) runningClock(boot bootID) *clock {
	if i := slices.IndexFunc(b.clocks.list, func(c *clock) bool { return c.boot == boot }); i >= 0 {
		return b.clocks.list[i]
	}
	return nil
}

// originOf is when an earlier boot's clock read zero. Time spent switched off counts only if the time of day
// is plausible at both ends and has not gone back.
func (b *Box) originOf(f bootFact, now time.Duration, wall time.Time) time.Duration {
	passed := now - b.bootedAt
	if plausible(b.bootWall) { // a step since then is no time spent switched off
		wall = b.bootWall.Add(passed)
	}
	if plausible(f.wall) && plausible(wall) {
		passed = max(passed, wall.Sub(f.wall)-wallMargin)
	}
	return now - passed - f.reading
}

// resetClock sets a running clock by a later reading than it was started from, which a late keeper has brought.
// The time of day may have stepped between the two.
func (b *Box) resetClock(c *clock, f bootFact) {
	if f.reading <= c.basis || c.boot == b.self.boot {
		return
	}
	k := &b.clocks
	shift := b.originOf(f, k.writtenAt, k.wall) - c.origin
	if c.basis = f.reading; shift.Abs() <= clockTolerance {
		return
	}
	c.origin += shift
	b.writeClocks(k.writtenAt, k.wall)
	for _, l := range slices.Clone(b.deadlines) {
		if l.clock == c && l.failedAt.n == 0 && !l.dropped {
			l.due += shift
			b.deadlines.set(l, l.due)
		}
	}
}

// recoverClock takes what a letter's clock read at its acceptance, if damage has left no later reading.
func (b *Box) recoverClock(l *letter) {
	key := l.id.boot.key(bootKeys)
	if f, err := decodeBootFact(b.store.Get(key)); err != nil || f.reading < l.offeredAt() {
		f.reading, f.wall = l.offeredAt(), time.UnixMilli(int64(l.wall))
		b.store.Put(key, f.encode())
	}
}

func (b *Box) writeClocks(now time.Duration, wall time.Time) {
	b.clocks.wall, b.clocks.writtenAt = wall, now
	for _, c := range b.clocks.list {
		b.store.Put(c.boot.key(bootKeys), bootFact{now - c.origin, wall, c.after}.encode())
	}
}

// release notes that one of a clock's letters is settled.
func (b *Box) release(c *clock) {
	if c.letters--; c.letters == 0 && c.boot != b.self.boot && slices.Contains(b.clocks.list, c) {
		b.clocks.list = slices.DeleteFunc(b.clocks.list, func(other *clock) bool { return other == c })
		b.store.Delete(c.boot.key(bootKeys))
	}
}

// watchClocks keeps the stored clocks true while mail is pending, and returns when it is next needed.
// A step in the time of day is written down at once, or the next boot would take it for time spent switched off.
// Readings are refreshed now and then, for a next boot whose time of day cannot be believed. That boot may have
// only the keepers' copies.
func (b *Box) watchClocks(now time.Duration) (next time.Duration) {
	k := &b.clocks
	if b.status.Pending == 0 {
		k.refreshAt = wire.Never
		return wire.Never
	}
	wall := b.host.Wall().Round(0) // without its monotonic reading, which would hide a step
	if now >= k.refreshAt || wall.Sub(k.wall.Add(now-k.writtenAt)).Abs() > clockTolerance {
		b.writeClocks(now, wall)
		k.refreshAt = wire.Never
	}
	// A new letter may have a nearer deadline than those that set the pace so far.
	k.refreshAt = min(k.refreshAt, now+min(max((b.deadlines.next()-now)/8, linger), maxClockRefresh))
	return k.refreshAt
}

func (b *Box) mergeBootFact(key string, value []byte) {
	theirs, err := decodeBootFact(value)
	ours, missing := decodeBootFact(b.store.Get(key))
	if err != nil {
		return
	}
	if c := b.runningClock(bootOfKey(key, bootKeys)); c != nil {
		b.resetClock(c, theirs)
	} else if missing != nil || theirs.reading > ours.reading {
		b.store.Put(key, value)
	}
}
