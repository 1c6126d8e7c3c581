package inbox

import (
	"bytes"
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

// A strike begins with all of the one before it, and replaces that, until it is this long. So an entry takes a byte or two,
// however few are freed at once, and the room holds more entries than the inbox does.
const fullStrike = 128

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
		if v.Key.Term < in.log.Term() && !slices.ContainsFunc(in.acked[wire.Bit(v.from.name == in.Name, own)].Positions(), inItsTerm) {
			old = append(old, maillog.MarkOf(v.Key))
		}
	}
	if len(old) > 0 && in.openStrike != nil {
		old = append(slices.Collect(readMarkList(wire.NewReader(in.openStrike[1:]))), old...)
	}
	for marks := range slices.Chunk(old, marksInRecord) {
		in.noteStrike(in.log.AppendEnd(now, encodeMarks(kindStrike, marks), homes...))
	}
}

func (in *Inbox) replayStrike(r maillog.Record) {
	for m := range readMarkList(wire.NewReader(r.Data[1:])) {
		in.gone[in.log.Key(m)] = true
	}
	in.noteStrike(r)
}

func (in *Inbox) noteStrike(r maillog.Record) {
	s := strike{in.log.Key(r.Mark), len(r.Data) + maillog.RecordOverhead}
	if i, known := in.findStrike(s.key); !known {
		if i == len(in.strikes) {
			if i > 0 && in.openStrike != nil && len(r.Data) > len(in.openStrike) && bytes.HasPrefix(r.Data, in.openStrike) {
				i--
				in.dropStrike(i)
			}
			if in.openStrike = nil; len(r.Data) < fullStrike {
				in.openStrike = bytes.Clone(r.Data)
			}
		}
		in.strikes, in.live, in.struck = slices.Insert(in.strikes, i, s), in.live+s.cost, in.struck+s.cost
	}
	for in.struck > strikeRoom*in.log.Memory() {
		in.dropStrike(0)
	}
}

func (in *Inbox) dropStrike(i int) {
	cost := in.strikes[i].cost
	in.strikes, in.live, in.struck = slices.Delete(in.strikes, i, i+1), in.live-cost, in.struck-cost
}

func (in *Inbox) findStrike(key mark.Mark) (index int, found bool) {
	return slices.BinarySearchFunc(in.strikes, key, func(s strike, key mark.Mark) int { return s.key.Compare(key) })
}
