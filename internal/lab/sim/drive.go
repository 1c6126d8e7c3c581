package sim

import (
	"math"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
)

const (
	// syncTime is what a whole commit takes, unless Disks.Sync is set.
	syncTime = 5 * time.Millisecond
	// stallGap is the mean time from the end of a disk's stall to its next.
	stallGap = 10 * time.Second
	// stallStream keeps the stalls' dice apart from all others, so that they move no other draw.
	stallStream = 1 << 62
)

// Disks say how long writes take. With the zero value each commit takes 5 ms, whatever else its disk is doing.
type Disks struct {
	Sync time.Duration // for each sync that the real store makes; a disk makes one at a time
	// From time 0 of a scenario, the disks of this share of the nodes stall again and again, each time for up to Stall.
	StallShare float64
	Stall      time.Duration
}

// A drive times one station's writes.
type drive struct {
	free   time.Duration // when it has made the syncs that it was given
	stalls *stalls       // nil if it has none
	flash  *flash        // with Disks.Sync
}

// stalls are the times in which a disk ends no sync. They are drawn as time passes.
type stalls struct {
	dice     draw.Dice
	longest  time.Duration
	from, to time.Duration // the first that is not over
}

// after returns the first moment from at on that is in no stall. Its argument never goes back.
func (s *stalls) after(at time.Duration) time.Duration {
	for s.to <= at {
		s.from = s.to + time.Duration(s.dice.ExpFloat64()*float64(stallGap))
		s.to = s.from + s.dice.Within(s.longest)
	}
	if at < s.from {
		return at
	}
	return s.to
}

// writeEnds gives a write to a disk with no time for a sync, and returns when its first sync is done, and when all of it.
func (s *station) writeEnds() (written, ends time.Duration) {
	d := &s.drive
	written, ends = s.shard.now+syncTime/2, s.shard.now+syncTime
	if d.stalls != nil {
		written = d.stalls.after(max(written, d.free))
		ends = d.stalls.after(max(ends, written))
	}
	d.free = ends
	return written + s.diskDelay/2, ends + s.diskDelay
}

// beginStalls draws the nodes whose disks stall.
func (n *Network) beginStalls() {
	o := n.options.Disks
	if o.StallShare == 0 {
		return
	}
	count := int(math.Round(o.StallShare * float64(len(n.stations))))
	for _, i := range draw.New(n.options.Seed, stallStream).Perm(len(n.stations))[:count] {
		n.stations[i].drive.stalls = &stalls{dice: draw.New(n.options.Seed, stallStream+1+uint64(i)), longest: o.Stall, to: n.now}
	}
}

// stalling lists the nodes whose disks stall.
func (n *Network) stalling() (nodes []int) {
	for _, s := range n.stations {
		if s.drive.stalls != nil {
			nodes = append(nodes, s.index)
		}
	}
	return nodes
}
