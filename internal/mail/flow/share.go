package flow

import (
	"math/bits"
	"time"
)

const (
	// A sender may have this much of its share on its way or waiting at the destination, which covers the friends' copies.
	grantFor = 3 * time.Second

	// Senders within this round trip are all equally near. Beyond it a share falls with the square, down to 1/MostFar.
	nearRoundTrip = 100 * time.Millisecond
	MostFar       = 16

	// The lead that a silent name gives to each sender is safe for this many.
	fewSenders = 3
)

// A Share is a destination's word of how many bytes a second it can take from one sender. Zero means that it sets no limit.
type Share struct {
	Now     int // among the senders whose letters it is holding
	Lasting int // if all who have lately written were to flood it
}

// Crowd rounds up the number of senders that divide the lasting shares, so that they seldom need telling. It is 0 for a few.
func Crowd(senders int) int {
	if senders <= fewSenders {
		return 0
	}
	return 1 << bits.Len(uint(senders-1))
}

// Far is what this sender's share is divided by. A near sender's mail costs the mesh least, and has no full link to
// blame for a refusal.
func (p *Path[T]) Far() int {
	times := float64(p.leastRoundTrip) / float64(nearRoundTrip)
	return int(min(max(1, times*times+0.5), MostFar))
}

// Granted reports whether another letter may begin to leave. One may always cross while another is being copied.
func (p *Path[T]) Granted() bool { return p.begun.letters < 2 || !p.pastGrant() }

func (p *Path[T]) pastGrant() bool {
	grant := float64(p.share.Now) * (grantFor + p.leastRoundTrip).Seconds()
	return p.share.Now != 0 && p.begun.cost() >= grant
}
