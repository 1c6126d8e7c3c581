package bulletin

import (
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// After an outage that nobody timed, clocks may disagree on whether a bulletin has ended, and no node can tell which is right.
// Each then shows it for at least as long as its sender does, who takes it that all are warned, and can withdraw it.
// No other node's guess counts, or each router whose clock stands still would revive ended bulletins.

// A word is a sender's guess at the end of its bulletin.
type word struct {
	until time.Duration
	told  slots
}

// dateSlack is how far a sender's time of day may be from its own count, if it is to give its word.
const dateSlack = 5 * time.Second

// giveWord follows a load. A bulletin's number is the time of day at which it was sent.
func (b *Board) giveWord(now time.Duration, wall time.Time) {
	s := b.own()
	if s == nil || !wire.Plausible(wall) {
		return
	}
	for _, e := range s.entries {
		if end := time.UnixMicro(int64(e.number)).Add(e.lifetime); wall.Add(e.left(now)).Sub(end).Abs() <= dateSlack {
			e.word = word{until: now + e.left(now)}
		}
	}
}

func (s *sender) nextWord(now time.Duration, slot int) []byte {
	for _, e := range s.entries {
		if now < e.word.until && !e.sure && (s.known &^ e.owed &^ e.word.told).has(slot) {
			e.word.told.set(slot, true)
			return wire.AppendMillis(binary.BigEndian.AppendUint64(wire.AppendID([]byte{kindWord}, s.id), e.number), e.word.until-now)
		}
	}
	return nil
}

// hearWord takes time only off a guess. What has been counted stands.
func (b *Board) hearWord(now, ago time.Duration, slot int, in *wire.Reader) {
	s, number, left := b.find(in.ID()), in.Uint64(), min(wire.Millis(in), MostLifetime)-ago
	if s == nil || in.Err() != nil {
		return
	}
	for _, e := range s.entries {
		if e.number != number || e.age(now).sure || now+left <= e.word.until+dateSlack {
			continue
		}
		e.word = word{until: now + left}
		if e.word.told.set(slot, true); left > e.left(now)+dateSlack {
			less := min(e.guessed, left-e.left(now))
			e.guessed, e.refuted = e.guessed-less, e.refuted+less
		}
		b.change(now)
	}
}
