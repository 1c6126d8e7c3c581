package keeper

import "time"

// All that a node takes in goes out again to each keeper, so the slower keeper's link limits its mail. A node that
// stays behind makes do with its faster keeper until the rush is over.
const (
	shedBacklog = 64 << 10
	shedAfter   = 2 * time.Second
	shedFor     = 20 * time.Second // after the last sign of a rush
)

type rush struct {
	behind      bool
	behindSince time.Duration
	shedUntil   time.Duration
}

// burden returns the keeper that the node should do without, or nil.
func (s *Store) burden(now time.Duration) *friend {
	r := &s.rush
	if now < r.shedUntil && s.Backlog() >= shedBacklog/8 {
		r.shedUntil = now + shedFor
	}
	if behind := s.Backlog() >= shedBacklog; behind != r.behind {
		r.behind, r.behindSince = behind, now
	}
	if !r.behind || now-r.behindSince < shedAfter || s.keepers < wantedKeepers {
		return nil
	}
	var fast, slow *friend
	for _, f := range s.friends {
		if f.feed != nil && (fast == nil || f.cost < fast.cost) {
			fast = f
		}
		if f.feed != nil && (slow == nil || f.cost > slow.cost) {
			slow = f
		}
	}
	if !fast.up || !fast.feed.whole || 4*slow.cost < 5*fast.cost {
		return nil
	}
	r.shedUntil = now + shedFor
	return slow
}

// wanted is how many keepers the node should have now.
func (s *Store) wanted(now time.Duration) int {
	if s.keepers > 0 && s.rush.shedUntil != 0 && !s.due(now, s.rush.shedUntil) {
		return 1
	}
	return wantedKeepers
}
