package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An acknowledgement frees what the log had in the term in which its cursor moved. Only that term's record says what that
// was, and batches can outlive it. So where nothing else would say so, a strike names the freed entries of earlier terms.
// Trims carry the latest strikes, since an old disk can bring a trimmed entry back.

// They may take this many bytes for each record of [maillog.Log.Memory].
const strikeRoom = 16

// A strike is one that trims carry.
type strike struct {
	key  mark.Mark
	cost int
}

// strikeOut takes entries that have just been freed, and where those lay.
func (in *Inbox) strikeOut(now time.Duration, freed []*verdict, homes []maillog.Home) {
	var old []mark.Mark
	for _, v := range freed {
		inItsTerm := func(p feed.Position) bool { return p.In == v.Key.Term && !p.At.Less(v.Key) }
		if v.Key.Term < in.log.Term() && !slices.ContainsFunc(in.acked[wire.Bit(v.from.name == in.Name, own)][:], inItsTerm) {
			old = append(old, maillog.MarkOf(v.Key))
		}
	}
	for marks := range slices.Chunk(old, marksInRecord) {
		in.noteStrike(in.log.AppendEnd(now, encodeMarks(kindStrike, marks), homes...))
	}
}

func (in *Inbox) replayStrike(r maillog.Record) {
	for m := range readMarks(wire.NewReader(r.Data[1:])) {
		in.gone[in.log.Key(m)] = true
	}
	in.noteStrike(r)
}

func (in *Inbox) noteStrike(r maillog.Record) {
	s := strike{in.log.Key(r.Mark), len(r.Data) + maillog.RecordOverhead}
	if i, known := in.findStrike(s.key); !known {
		in.strikes, in.live, in.struck = slices.Insert(in.strikes, i, s), in.live+s.cost, in.struck+s.cost
	}
	for in.struck > strikeRoom*in.log.Memory() {
		cost := in.strikes[0].cost
		in.strikes, in.live, in.struck = in.strikes[1:], in.live-cost, in.struck-cost
	}
}

func (in *Inbox) findStrike(key mark.Mark) (index int, found bool) {
	return slices.BinarySearchFunc(in.strikes, key, func(s strike, key mark.Mark) int { return s.key.Compare(key) })
}
