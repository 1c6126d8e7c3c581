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
	by       [2][]Edge          // the way back towards that end
	queue    [2]frontier
	touched  []int
}

// Paths prepares for searches.
func (s *Scenario) Paths() *Paths {
	return (&Paths{links: s.Links, edges: s.Edges(), timeline: s.Timeline()}).Another()
}

// Another returns a Paths for another goroutine.
func (p *Paths) Another() *Paths {
	p = &Paths{links: p.links, edges: p.edges, timeline: p.timeline}
	for side := range p.delay {
		p.delay[side], p.by[side] = make([]time.Duration, len(p.edges)), make([]Edge, len(p.edges))
		for v := range p.delay[side] {
			p.delay[side][v] = Forever
		}
	}
	return p
}

// LeastDelay is the least sum of link delays between two nodes, over the usable links that are up at a time.
// It reports false if those links don't join them.
func (p *Paths) LeastDelay(from, to int, at time.Duration) (time.Duration, bool) {
	_, delay := p.Shortest(from, to, at, func(l *Link) time.Duration { return l.Delay })
	return delay, delay != Forever
}

// Shortest finds the path of least length between two nodes, over the usable links that are up at a time. It returns
// its links, in no order, and its length or Forever. The search grows from both ends until the two halves meet.
func (p *Paths) Shortest(from, to int, at time.Duration, length func(*Link) time.Duration) (links []int, best time.Duration) {
	if from == to {
		return nil, 0
	}
	defer p.reset()
	p.reach(0, from, 0)
	p.reach(1, to, 0)
	best, meeting := Forever, 0
	for len(p.queue[0]) > 0 && len(p.queue[1]) > 0 && p.queue[0][0].delay+p.queue[1][0].delay < best {
		side := 0
		if len(p.queue[1]) < len(p.queue[0]) {
			side = 1
		}
		here := p.queue[side].pop()
		if here.delay > p.delay[side][here.node] {
			continue
		}
		for _, e := range p.edges[here.node] {
			if p.delay[side][e.Friend] <= here.delay {
				continue
			}
			link := &p.links[e.Link]
			delay := here.delay + length(link)
			if delay >= p.delay[side][e.Friend] || !link.Usable() || !p.timeline.Links[e.Link].UpAt(at) {
				continue
			}
			p.reach(side, e.Friend, delay)
			p.by[side][e.Friend] = Edge{here.node, e.Link}
			if rest := p.delay[1-side][e.Friend]; rest != Forever && delay+rest < best {
				best, meeting = delay+rest, e.Friend
			}
		}
	}
	for side, end := range [2]int{from, to} {
		for v := meeting; v != end && best != Forever; v = p.by[side][v].Friend {
			links = append(links, p.by[side][v].Link)
		}
	}
	return links, best
}

func (p *Paths) reach(side, node int, delay time.Duration) {
	p.delay[side][node] = delay
	p.touched = append(p.touched, node)
	p.queue[side].push(visit{node, delay})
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

// Push and Pop are there for heap.Interface. push and pop get by without them, and so box nothing.
func (f *frontier) Push(any) {}
func (f *frontier) Pop() any { return nil }

func (f *frontier) push(v visit) {
	*f = append(*f, v)
	heap.Push(f, nil)
}

func (f *frontier) pop() visit {
	heap.Pop(f)
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}
