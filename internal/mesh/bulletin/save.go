package bulletin

import (
	"bytes"
	"encoding/binary"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mesh/relay"
	"harborline.example/voltmesh/internal/wire"
)

// withRuns begins all files but those of format 4.
const withRuns = "runs"

// Save encodes the board for the next boot: the runs that it has met, what it has spent of its rate, the time of day, each permit with its bulletins and their ages, and a sum.
func (b *Board) Save(now time.Duration, wall time.Time) []byte {
	saved := wire.AppendMillis(b.appendRuns([]byte(withRuns)), max(0, time.Duration(b.sent)-now))
	saved = binary.BigEndian.AppendUint64(saved, uint64(wall.UnixMilli()))
	for _, s := range b.senders {
		saved = append(s.permit.Append(saved), byte(len(s.entries)))
		for _, e := range s.entries {
			a := e.age(now)
			a.sure = false
			saved = e.append(a.append(saved))
		}
	}
	return binary.BigEndian.AppendUint64(saved, hash(saved))
}

// Load adds what Save gave, unless it is damaged. Time spent switched off counts if the time of day can be believed.
func (b *Board) Load(now time.Duration, wall time.Time, saved []byte) {
	end := len(saved) - 8
	if end < 0 || binary.BigEndian.Uint64(saved[end:]) != hash(saved[:end]) {
		return
	}
	saved, hasRuns := bytes.CutPrefix(saved[:end], []byte(withRuns))
	in := wire.NewReader(saved)
	var off, spent time.Duration
	if hasRuns {
		b.met = readRuns(in)
		spent = min(wire.Millis(in), Burst*Gap)
	}
	if then := time.UnixMilli(int64(in.Uint64())); wire.Plausible(then) && wire.Plausible(wall) {
		off = max(0, wall.Sub(then))
	}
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
			b.take(now, b.find(permit.Name.ID()), news, age{counted: a.counted, guessed: a.guessed + off, own: true})
		}
	}
	b.giveWord(now, wall)
}
