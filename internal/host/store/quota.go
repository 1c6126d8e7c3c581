package store

import (
	"errors"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Friends get half of the room, so a quota must be known before half of it is used. Each time the store has changed by
// an eighth, it allocates for a moment a quarter more than it has.
const eighthsInLook = 10

// A farQuota is a quota that is not yet near. See [space.meetsQuota] for one that is.
type farQuota struct {
	used     atomic.Int64 // as space has it
	ceiling  atomic.Int64 // that this can reach, or 0
	lookedAt int64        // how much was used then; space.changing guards it
}

// lookAhead leaves the reserve as it was. While there is a ceiling it always looks, since the quota may have been raised.
func (s *space) lookAhead(path string) {
	q := &s.quota
	used, held := q.used.Load(), holds(path)
	step := roundUp(used/8, s.block)
	if step*eighthsInLook <= segmentsInProbe*s.segment || q.ceiling.Load() == 0 && max(used-q.lookedAt, q.lookedAt-used) < q.lookedAt/8 || !s.files.allocates(path) {
		return
	}
	var ceiling int64
	for got, most := int64(0), min(step*eighthsInLook, s.available()/2); got+step <= most; got += step {
		if err := s.files.grow(path, held+got, held+got+step); err != nil {
			if errors.Is(err, unix.EDQUOT) {
				ceiling = used + got
			}
			break
		}
	}
	s.files.release(path, held)
	q.lookedAt = used
	q.ceiling.Store(ceiling)
}

// underQuota leaves at least what the near probe has found, so an old ceiling never stops the node's own mail.
func (s *space) underQuota(free int64) int64 {
	if ceiling := s.quota.ceiling.Load(); ceiling != 0 {
		return min(free, max(ceiling-s.used, segmentsInProbe*s.segment))
	}
	return free
}
