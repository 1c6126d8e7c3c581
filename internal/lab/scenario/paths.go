package scenario

import (
	"container/heap"
	"time"
)

// Paths finds least delays. It keeps its scratch space between searches, so it is not safe for concurrent use.
type Paths struct {
	links    []Link
	edges    [][]Edge
	timeline *Timeline
	delay    [2][]time.Duration // from each end of the search; Forever between searches
	queue    [2]frontier
	touched  []int
}

// Paths prepares for searches.
func (s *Scenario) Paths() *Paths {
	p := &Paths{links: s.Links, edges: s.Edges(), timeline: s.Timeline()}
	for side := range p.delay {
		p.delay[side] = make([]time.Duration, len(s.Nodes))
		for v := range p.delay[side] {
			p.delay[side][v] = Forever
		}
	}
	return p
}

// LeastDelay is the least sum of link delays between two nodes, over the usable links that are up at a time.
// It reports false if those links don't join them. The search grows from both ends until the two halves meet.
func (p *Paths) LeastDelay(from, to int, at time.Duration) (time.Duration, bool) {
	if from == to {
		return 0, true
	}
	defer p.reset()
	p.reach(0, from, 0)
	p.reach(1, to, 0)
	best := Forever
	for len(p.queue[0]) > 0 && len(p.queue[1]) > 0 && p.queue[0][0].delay+p.queue[1][0].delay < best {
		side := 0
		if len(p.queue[1]) < len(p.queue[0]) {
			side = 1
		}
		here := heap.Pop(&p.queue[side]).(visit)
		if here.delay > p.delay[side][here.node] {
			continue
		}
		for _, e := range p.edges[here.node] {
			link := &p.links[e.Link]
			delay := here.delay + link.Delay
			if delay >= p.delay[side][e.Friend] || !link.Usable() || !p.timeline.Links[e.Link].UpAt(at) {
				continue
			}
			p.reach(side, e.Friend, delay)
			if rest := p.delay[1-side][e.Friend]; rest != Forever {
				best = min(best, delay+rest)
			}
		}
	}
	return best, best != Forever
}

func (p *Paths) reach(side, node int, delay time.Duration) {
	p.delay[side][node] = delay
	p.touched = append(p.touched, node)
	heap.Push(&p.queue[side], visit{node, delay})
}

func (p *Paths) reset() {
	for _, v := range p.touched {
		p.delay[0][v], p.delay[1][v] = Forever, Forever
	}
	p.touched, p.queue[0], p.queue[1] = p.touched[:0], p.queue[0][:0], p.queue[1][:0]
}

type visit struct {
	node  int
	delay time.Duration
}

type frontier []visit

func (f frontier) Len() int           { return len(f) }
func (f frontier) Less(i, j int) bool { return f[i].delay < f[j].delay }
func (f frontier) Swap(i, j int)      { f[i], f[j] = f[j], f[i] }
func (f *frontier) Push(v any)        { *f = append(*f, v.(visit)) }
func (f *frontier) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}
