package copies

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/keeper"
	"harborline.example/voltmesh/internal/mail/maillog/batch"
	"harborline.example/voltmesh/internal/mail/mark"
)

// A Peek reads one friend's parcels while the log is open, and stores none. Their contents can show that the node lacks
// nothing, which spares it a catch-up, and so the wait for all its other friends.
type Peek struct {
	Take func(parcel []byte)
	Read mark.Set
}

// Peek goes on with one. The friend keeps its parcels from now until it is done. It is stalled while that friend is not
// answering.
func (fs *Friends) Peek(now time.Duration, holder identity.Name, p *Peek) (done, stalled bool) {
	f := fs.roster.friend(holder)
	for _, run := range f.parcels {
		gap, lacks := p.Read.Gap(run)
		if !lacks {
			continue
		}
		if f.peek, gap.Last = p, gap.Place; len(f.fetching) == 0 {
			fs.post(now, []*request{f.book(now, &request{Message: keeper.Message{Verb: keeper.Fetch, Run: gap}, size: batch.Largest})})
			fs.dirty = true
		}
		return false, fs.roster.answering&f.bit == 0
	}
	f.peek = nil
	return true, false
}

// StopPeeks gives up those that are not done.
func (fs *Friends) StopPeeks() {
	for _, f := range fs.roster.friends {
		f.peek = nil
	}
}

// peeks reports whether the friend was asked for that parcel.
func (f *friend) peeks(run mark.Run) bool {
	return keeper.IsParcel(run.Mark) && len(f.fetching) > 0 && f.fetching[0].Run == run
}

func (f *friend) hearParcel(m *keeper.Message) {
	if f.fetching, f.unfetched = nil, 0; f.peek != nil {
		f.peek.Read.Add(m.Run)
		f.peek.Take(m.Sealed)
	}
}
