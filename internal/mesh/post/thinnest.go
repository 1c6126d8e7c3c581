package post

import "time"

const (
	thinnestGap = 5 * time.Second
	// A way that a cut has hidden counts for as long as a letter usually waits.
	thinnestLife = 24 * time.Hour
)

// thinnest remembers the thinnest way that the fields have shown, since they show none while it is cut.
type thinnest struct {
	thin          uint8
	until, lookAt time.Duration
}

// lookAtWays leaves out stubs. A large coast always has one, and few of its names lie there.
func (s *Service) lookAtWays(now time.Duration) {
	t := &s.thinnest
	if now < t.lookAt {
		return
	}
	t.lookAt = now + thinnestGap
	if thin := s.relay.Fields.TightestOutsideStubs().Thin; thin >= t.thin || now >= t.until {
		t.thin, t.until = thin, now+thinnestLife
	}
}

// Thinnest implements Office.
func (s *Service) Thinnest() uint8 { return s.thinnest.thin }
