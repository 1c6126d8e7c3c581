package check

import (
	"cmp"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/scenario"
)

// The floor is the latency that no overlay can beat on a scenario and still keep the promises.
const (
	floorRows   = 20_000 // of a longer scenario, so many evenly spaced rows are followed
	floorHeader = 80     // bytes: IP and UDP, the link's number and tag, two addresses, a hop count, a number and a tag
	floorSync   = 5 * time.Millisecond
	floorSyncs  = 3 // at the sender, at the destination and at its friend
)

// measureFloor takes the eligible rows, other than mail to oneself.
func (j *judge) measureFloor(eligible samples) {
	isEligible := make([]bool, len(j.s.Traffic))
	for _, s := range eligible {
		isEligible[s.row] = j.s.Traffic[s.row].From != j.s.Traffic[s.row].To
	}
	var floors samples
	for i, n := 0, min(floorRows, len(isEligible)); i < n; i++ {
		if row := int(int64(i) * int64(len(isEligible)) / int64(n)); isEligible[row] {
			floors = append(floors, sample{row: row})
		}
	}
	if len(floors) == 0 {
		return
	}
	workers := min(runtime.GOMAXPROCS(0), 1+len(j.s.Nodes)/100)
	var group sync.WaitGroup
	for w := range workers {
		paths := j.paths().Another()
		group.Go(func() {
			for i := w; i < len(floors); i += workers {
				floors[i].delay = j.floorOf(floors[i].row, paths)
			}
		})
	}
	group.Wait()
	slices.SortFunc(floors, func(a, b sample) int { return cmp.Compare(a.delay, b.delay) })
	r := j.r
	r.FloorP50Ms, r.FloorP99Ms = new(floors.quantile(500)), new(floors.quantile(990))
	r.P50OverFloor, r.P99OverFloor = new(*r.P50Ms / *r.FloorP50Ms), new(*r.P99Ms / *r.FloorP99Ms)
}

// floorOf takes a row along the path that is quickest on average, and its verdict to the destination's quickest friend
// and back. Losses are drawn from the row's number, and each is sent again one round trip later.
func (j *judge) floorOf(row int, paths *scenario.Paths) time.Duration {
	r, dice := j.s.Traffic[row], rand.New(rand.NewPCG(uint64(row), 0))
	once := func(l *scenario.Link, bytes int) time.Duration {
		if m := j.s.MediumOf(l, r.From); m != nil {
			return l.Delay + m.LeastTime(bytes)
		}
		return l.Delay + time.Duration(float64(bytes)/bytesPerSecond(*l)*float64(time.Second))
	}
	mean := func(l *scenario.Link, bytes int) time.Duration {
		first := once(l, bytes)
		return first + time.Duration(float64(first+l.Delay)*l.Loss/(1-l.Loss))
	}
	drawn := func(l *scenario.Link, bytes int) time.Duration {
		took := once(l, bytes)
		for dice.Float64() < l.Loss {
			took += once(l, bytes) + l.Delay
		}
		return took
	}
	links, _ := paths.Shortest(r.From, r.To, r.At, func(l *scenario.Link) time.Duration { return mean(l, r.Bytes+floorHeader) })
	took := floorSyncs * floorSync
	for _, link := range links {
		took += drawn(&j.s.Links[link], r.Bytes+floorHeader)
	}
	var keeper *scenario.Link
	for _, e := range j.edges[r.To] {
		if l := &j.s.Links[e.Link]; l.Usable() && j.timeline.Links[e.Link].UpAt(r.At) && (keeper == nil || mean(l, floorHeader) < mean(keeper, floorHeader)) {
			keeper = l
		}
	}
	return took + drawn(keeper, floorHeader) + drawn(keeper, floorHeader)
}
