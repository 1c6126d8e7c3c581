package keeper

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// A Trace says whether a later boot on an old disk would notice what is confirmed now. Such a boot may hear only
// half of the friends, so it is sure to notice only if more than half know the roster.
type Trace struct {
	Roster    uint64 // its version
	Known     bool   // more than half of the friends have synced it
	Expected  bool   // they have not, but should have in a moment
	Unanimous bool   // all have
	InReach   bool   // the links to more than half are up
}

// Trace reports what is known as of the last Advance.
func (s *Store) Trace() Trace { return s.trace }

func (s *Store) judgeTrace(now time.Duration) {
	told, hopeful, up, patience := 0, 0, 0, time.Duration(0)
	for _, f := range s.friends {
		if f.up {
			up++
		}
		if s.keepers > 0 && f.heard && f.report.version >= s.ledger.version {
			told++
		} else if f.up && !f.report.refusing {
			hopeful, patience = hopeful+1, max(patience, s.patience(f))
		}
	}
	s.trace = Trace{Roster: s.ledger.version, Known: 2*told > len(s.friends), Unanimous: told == len(s.friends), InReach: 2*up > len(s.friends)}
	if s.trace.Known || s.started == 0 || 2*(told+hopeful) <= len(s.friends) {
		s.untoldSince = wire.Never
		return
	}
	s.untoldSince = min(s.untoldSince, now)
	s.trace.Expected = !s.due(now, s.untoldSince+patience)
}
