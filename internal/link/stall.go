package link

import (
	"math"
	"time"
)

// A machine that is short of processor time holds up packets on all of its links. If they were given up for that,
// the repairs would take more processor time. So the node remembers how late its overdue packets were answered.
const (
	longestStall  = 2 * time.Second
	stallHalfLife = 10 * time.Second
)

type stall struct {
	length, at time.Duration
}

// Stall is how long packets have lately been held up on their way, without being lost.
func (s *Set) Stall(now time.Duration) time.Duration {
	if s.stall.length == 0 || now-s.stall.at > 10*stallHalfLife {
		return 0
	}
	return time.Duration(float64(s.stall.length) * math.Exp2(-float64(now-s.stall.at)/float64(stallHalfLife)))
}

// noteStall moves half way, so that one friend's pause counts for less than a stall of all.
func (s *Set) noteStall(now, late time.Duration) {
	if length := s.Stall(now); late > length {
		s.stall = stall{(length + min(late, longestStall)) / 2, now}
	}
}
