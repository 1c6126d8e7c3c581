package mail

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/wire"
)

// An account is the part of an inbox cursor that says how far its client has read in each sender's stream.
//
// Times are whole seconds of one boot's uptime. The time between boots counts as none, so nothing seems older than it is.
type account struct {
	boot    bootID
	at      int64        // when it was last brought up to date
	since   int64        // what was taken after this second, and has been read, is listed
	covered eras         // and so is all that was taken under these; none once it has left something out
	skipped uint64       // entries that were freed before the cursor came to them
	streams []streamRead // the least recent first
	ownTags []streamKey  // of the last keyed letters to the node itself, whose repeats have other numbers
}

type streamRead struct {
	key  streamKey
	span // the last numbers that were read in a row; none above them was
	at   int64
}

// A streamKey is a keyed hash, so that no sender can make its stream pass for another's.
type streamKey [6]byte

func (b *Box) keyOfStream(from identity.Name, stream bootID) streamKey {
	sum := sha256.Sum256(append(stream.append(append(make([]byte, 0, 128), b.cursorKey[:]...)), from...))
	return streamKey(sum[:])
}

func (a *account) append(b []byte) []byte {
	b = appendList(a.boot.append(b), a.covered)
	for _, v := range [...]uint64{uint64(a.at), uint64(a.at - a.since), a.skipped, uint64(len(a.streams))} {
		b = binary.AppendUvarint(b, v)
	}
	for _, s := range a.streams {
		b = binary.AppendUvarint(append(b, s.key[:]...), s.from)
		b = binary.AppendUvarint(binary.AppendUvarint(b, s.to), uint64(a.at-s.at))
	}
	b = binary.AppendUvarint(b, uint64(len(a.ownTags)))
	for _, key := range a.ownTags {
		b = append(b, key[:]...)
	}
	return b
}

func readAccount(r *wire.Reader) (a account) {
	a.boot, a.covered, a.at = readBoot(r), readList[era](r, maxAccountEras), int64(readNumber(r))
	a.since, a.skipped = a.at-int64(readNumber(r)), r.Uvarint()
	a.streams = make([]streamRead, r.Int(maxAccountStreams))
	for i := range a.streams {
		s := &a.streams[i]
		copy(s.key[:], r.Take(len(s.key)))
		s.span, s.at = span{readNumber(r), readNumber(r)}, a.at-int64(readNumber(r))
	}
	a.ownTags = make([]streamKey, r.Int(maxAccountTags))
	for i := range a.ownTags {
		copy(a.ownTags[i][:], r.Take(len(streamKey{})))
	}
	return a
}

// add notes a letter that is being read. The stream that was read longest ago makes room.
func (a *account) add(second int64, key streamKey, number uint64) {
	read := streamRead{key, only(number), second}
	if i := slices.IndexFunc(a.streams, func(s streamRead) bool { return s.key == key }); i >= 0 {
		if before := a.streams[i].span; number <= before.to {
			read.span = span{before.from, max(before.to, read.to)}
		}
		a.streams = slices.Delete(a.streams, i, i+1)
	} else if len(a.streams) == maxAccountStreams {
		a.leaveOut(a.streams[0].at)
		a.streams = a.streams[1:]
	}
	a.streams, a.at = append(a.streams, read), second
}

// has reports whether the client has surely read that letter.
func (a *account) has(key streamKey, number uint64) bool {
	return slices.ContainsFunc(a.streams, func(s streamRead) bool { return s.key == key && s.has(number) })
}

// leaveOut owns up to reads, of mail that was taken up to that second, which the account does not list.
func (a *account) leaveOut(second int64) {
	a.since, a.at, a.covered = max(a.since, second), max(a.at, second), nil
}

// second is the uptime at the last Advance, by which all that can be read had been taken.
func (b *Box) second() int64 { return int64((b.advancedAt - b.bootedAt) / time.Second) }

// openAccount brings a cursor's account to this boot and this moment, before the cursor moves on.
func (b *Box) openAccount(c *cursor) {
	a, second := &c.account, b.second()
	if a.boot == 0 {
		a.since, a.at, a.covered = second, second, eras{b.first.last()}
	} else if a.boot != b.self.boot {
		for i := range a.streams {
			a.streams[i].at -= a.at
		}
		a.since, a.at = a.since-a.at, 0
	}
	a.boot = b.self.boot
	if b.freedAhead(c) > a.skipped { // another client has read them
		a.leaveOut(second)
	}
	if len(a.covered) > 0 {
		a.covered = b.coverEras(a.covered)
	}
	if second-a.at > a.at-a.since { // seldom, so that an idle client has no new cursor to save
		a.at = second
	}
}

// coverEras adds the eras that this boot owns or may yet begin. It keeps the latest few, and allEras.
func (b *Box) coverEras(covered eras) eras {
	first := eras{b.first.last()}
	if covered.has(allEras) || b.owns(allEras) {
		first = eras{allEras}
	}
	return joinEras(maxAccountEras, first, b.self.owned, eras{b.first.last()}, covered)
}

// freedAhead counts the acknowledged entries that a cursor has not passed.
func (b *Box) freedAhead(c *cursor) (count uint64) {
	for boot, freed := range b.acked {
		if boot < c.floor {
			continue
		}
		for _, s := range freed {
			for _, ahead := range s.without(c.passed(boot)) {
				count += ahead.to - ahead.from
			}
		}
	}
	return count
}

// noteRead enters an entry in a cursor's account, and reports whether it is new: that client has not read it, and
// nobody has acknowledged it. After several lost disks, only cursors may still know that it is a double.
func (b *Box) noteRead(c *cursor, e entry) (fresh bool) {
	a := &c.account
	if e.from == b.name && e.tag.keyed() { // its repeat is taken at once, even while the first try is at a keeper
		key := b.keyOfStream(e.from, bootID(fingerprintOf(e.id, e.tag)))
		if slices.Contains(a.ownTags, key) {
			return false
		}
		a.ownTags = append(a.ownTags[max(0, len(a.ownTags)+1-maxAccountTags):], key)
		return !slices.Contains(b.lastAcked.ownTags, key)
	}
	key := b.keyOfStream(e.from, e.id.boot)
	fresh = !a.has(key, e.number) && !b.lastAcked.has(key, e.number)
	a.add(b.second(), key, e.number)
	return fresh
}
