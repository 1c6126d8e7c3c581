package bulletin

import (
	"bytes"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// These begin the parts that files of format 4 lack.
const withUptime, withRuns = "boot", "runs"

// withEnds begins the part that files before format 7 lack.
const withEnds = "ends"

// An Uptime is the system's count of time, which goes on while the node's program is off.
type Uptime struct {
	Boot string        // what it counts from, or "" if that is not known
	Zero time.Duration // what it was at the board's time 0
}

const (
	maxBoot = 64
	// dateSlack is how far the time of day may be from the system's count, if the two are to agree.
	dateSlack = 5 * time.Second
)

// Save encodes the board for the next boot: its highest date, the ends that it has heard of, the uptime, the runs that it has met, what it has spent of its rate, the time of day, each permit with its bulletins and their ages, and a sum.
func (b *Board) Save(now time.Duration, wall time.Time) []byte {
	saved := append(binary.BigEndian.AppendUint64([]byte(withEnds), uint64(b.highestDate(now, wall).UnixMilli())), byte(len(b.senders)))
	for _, s := range b.senders {
		saved = appendEnds(wire.AppendID(saved, s.id), s.heardOf)
	}
	saved = binary.BigEndian.AppendUint64(wire.AppendBytes(append(saved, withUptime...), b.Uptime.Boot), uint64(b.Uptime.Zero+now))
	saved = wire.AppendMillis(b.appendRuns(append(saved, withRuns...)), max(0, time.Duration(b.sent)-now))
	saved = binary.BigEndian.AppendUint64(saved, uint64(wall.UnixMilli()))
	for _, s := range b.senders {
		saved = append(s.permit.Append(saved), byte(len(s.entries)))
		for _, e := range s.entries {
			saved = e.append(e.age(now).append(saved))
		}
	}
	return binary.BigEndian.AppendUint64(saved, hash(saved))
}

// Load adds what Save gave, unless it is damaged. Time spent switched off counts if the time of day can be believed.
// That is a guess, which brings no bulletin back elsewhere. A sender is sure of its own if its system has counted the same.
func (b *Board) Load(now time.Duration, wall time.Time, saved []byte) {
	b.date.see(now, wall)
	size := len(saved) - 8
	if size < 0 || binary.BigEndian.Uint64(saved[size:]) != hash(saved[:size]) {
		return
	}
	saved, hasEnds := bytes.CutPrefix(saved[:size], []byte(withEnds))
	var highest time.Time
	heardOf := map[wire.ID][]end{}
	if hasEnds {
		in := wire.NewReader(saved)
		highest = time.UnixMilli(int64(in.Uint64()))
		for range in.Int(identity.MaxPermits) {
			id := in.ID()
			heardOf[id] = readEnds(in)
		}
		saved = in.Rest()
	}
	saved, hasUptime := bytes.CutPrefix(saved, []byte(withUptime))
	var sameBoot bool
	var counted time.Duration
	if hasUptime {
		in := wire.NewReader(saved)
		sameBoot = string(in.Bytes(maxBoot)) == b.Uptime.Boot && b.Uptime.Boot != ""
		counted, saved = b.Uptime.Zero+now-time.Duration(in.Uint64()), in.Rest()
	}
	saved, hasRuns := bytes.CutPrefix(saved, []byte(withRuns))
	in := wire.NewReader(saved)
	var spent time.Duration
	if hasRuns {
		b.met = readRuns(in)
		spent = min(wire.Millis(in), Burst*Gap)
	}
	then := time.UnixMilli(int64(in.Uint64()))
	if !hasEnds {
		highest = then
	}
	off := timeOff(then, highest, wall)
	b.date.raise(now, highest.Add(off))
	timed := sameBoot && counted >= 0 && (counted-off).Abs() <= dateSlack
	for i := range b.met {
		b.met[i].off += off
	}
	b.sent = max(b.sent, relay.Bucket(now+spent-off))
	for in.Len() > 0 {
		permit := identity.ReadPermit(in)
		if b.Permit(now, permit) != nil {
			return
		}
		for range in.Int(Kept) {
			a, news := readAge(in, 0), readBulletin(in)
			if a.own = true; timed && permit.Keys == b.self.Certificate.Keys {
				a.counted += counted
			} else {
				a.guessed, a.sure = a.guessed+off, false
			}
			b.take(now, b.find(permit.Name.ID()), news, a)
		}
		b.find(permit.Name.ID()).hearOf(heardOf[permit.Name.ID()]...)
	}
}
