package mailmodel

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

var seed = maphash.MakeSeed()

func bytesOf[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// fingerprint is the same for states that differ only in the order of friends.
func (r *run) fingerprint(s *state) uint64 {
	c := *s
	for i := range c.ends {
		fs := c.ends[i].friends[:r.ends[i].friends]
		for a := 1; a < len(fs); a++ {
			for b := a; b > 0 && bytes.Compare(bytesOf(&fs[b]), bytesOf(&fs[b-1])) < 0; b-- {
				fs[b], fs[b-1] = fs[b-1], fs[b]
			}
		}
	}
	return max(maphash.Bytes(seed, bytesOf(&c)), 1)
}

func initial() (s state) {
	for i := range s.ends {
		s.ends[i].nTerms, s.ends[i].eras = 1, 1
	}
	return s
}

// expand visits the successors of a state, and returns the promise that the state itself breaks by being stuck.
func (m *model) expand(s *state, visit func(step, *state)) string {
	var free bool
	var friends [2]uint8
	m.emit = func(t step, n *state) {
		if t.due && t.friend < 0 {
			free = true
		} else if t.due {
			friends[t.end] |= 1 << t.friend
		}
		visit(t, n)
	}
	m.steps(s)
	return m.judgeProgress(s, free, friends)
}

// exhaust visits every state, depth first and in parallel. It stops at the first broken promise.
func (r *run) exhaust(tableBits int) (states int64, wrong string) {
	table := make([]atomic.Uint64, 1<<tableBits)
	fresh := func(h uint64) bool {
		for i := h >> (64 - tableBits); ; i = (i + 1) & (1<<tableBits - 1) {
			if table[i].Load() == 0 && table[i].CompareAndSwap(0, h) {
				return true
			}
			if table[i].Load() == h {
				return false
			}
		}
	}
	var count, idle atomic.Int64
	var failure atomic.Pointer[string]
	var pending, workers sync.WaitGroup
	fail := func(why string) { failure.CompareAndSwap(nil, &why) }
	work := make(chan state, 1024)
	pending.Add(1)
	work <- initial()
	for range runtime.GOMAXPROCS(0) {
		workers.Add(1)
		go func() {
			defer workers.Done()
			m := &model{run: r}
			var stack []state
			var s state
			visit := func(_ step, n *state) {
				if m.wrong != "" {
					fail(m.wrong)
				} else if fresh(r.fingerprint(n)) {
					stack = append(stack, *n)
				}
			}
			idle.Add(1)
			for first := range work {
				idle.Add(-1)
				var seen int64
				for stack = append(stack[:0], first); len(stack) > 0 && failure.Load() == nil; {
					s, stack = stack[len(stack)-1], stack[:len(stack)-1]
					if stuck := m.expand(&s, visit); stuck != "" {
						fail(stuck)
					}
					seen++
					if seen%1024 == 0 && count.Add(1024) > int64(len(table))/10*9 {
						fail(tableFull)
					}
					if len(stack) > 1 && idle.Load() > 0 && len(work) == 0 {
						pending.Add(1)
						work <- stack[0]
						stack = slices.Delete(stack, 0, 1)
					}
				}
				count.Add(seen % 1024)
				idle.Add(1)
				pending.Done()
			}
		}()
	}
	pending.Wait()
	close(work)
	workers.Wait()
	if p := failure.Load(); p != nil {
		wrong = *p
	}
	return count.Load(), wrong
}

const tableFull = "NOT FINISHED: the table is full; raise --bits"

// shortest searches breadth first, and returns a shortest way to a broken promise.
func (r *run) shortest(limit int) (states int, wrong string, trace []string) {
	type node struct {
		parent int32
		choice int16 // which of the parent's steps led here
	}
	m := &model{run: r}
	start := initial()
	nodes := []node{{-1, 0}}
	seen := map[uint64]struct{}{r.fingerprint(&start): {}}
	queue := [][]byte{pack(&start)}
	end := -1
	for at := 0; len(queue) > 0 && end < 0 && len(nodes) < limit; at++ {
		s := unpack(queue[0])
		queue[0], queue = nil, queue[1:]
		choice := int16(-1)
		stuck := m.expand(&s, func(_ step, n *state) {
			choice++
			h := r.fingerprint(n)
			if _, old := seen[h]; end >= 0 || old && m.wrong == "" {
				return
			}
			seen[h] = struct{}{}
			nodes = append(nodes, node{int32(at), choice})
			queue = append(queue, pack(n))
			if m.wrong != "" {
				end, wrong = len(nodes)-1, m.wrong
			}
		})
		if stuck != "" {
			end, wrong = at, stuck
		}
	}
	var choices []int16
	for at := end; at > 0; at = int(nodes[at].parent) {
		choices = append(choices, nodes[at].choice)
	}
	s := start
	for _, want := range slices.Backward(choices) {
		from := s
		m.expand(&from, func(t step, n *state) {
			want--
			if want == -1 {
				s, trace = *n, append(trace, t.String())
			}
		})
	}
	return len(nodes), wrong, trace
}

// wander makes random runs of a system that is too large to exhaust, and returns the shortest that broke a promise.
func (r *run) wander() (wrong string, trace []string) {
	var lock sync.Mutex
	var workers sync.WaitGroup
	n := runtime.GOMAXPROCS(0)
	for w := range n {
		workers.Add(1)
		go func() {
			defer workers.Done()
			m := &model{run: r}
			for i := w; i < r.walks; i += n {
				why, steps := m.walk(rand.New(rand.NewPCG(uint64(i), 0)))
				lock.Lock()
				if why != "" && (wrong == "" || len(steps) < len(trace)) {
					wrong, trace = why, nil
					for _, t := range steps {
						trace = append(trace, t.String())
					}
				}
				lock.Unlock()
			}
		}()
	}
	workers.Wait()
	return wrong, trace
}

// walk gives each kind of step its own weight for the run, so that faults come late as well as early.
func (m *model) walk(random *rand.Rand) (wrong string, steps []step) {
	weights := map[step]float64{}
	for s := initial(); ; {
		var total float64
		var chosen, breaking step
		var next state
		stuck := m.expand(&s, func(t step, n *state) {
			kind := step{what: t.what, end: t.end, due: t.due}
			if weights[kind] == 0 {
				weights[kind] = math.Exp(-3 * random.Float64())
				if !t.due {
					weights[kind] *= math.Exp(-4 * random.Float64())
				}
			}
			total += weights[kind]
			if random.Float64()*total < weights[kind] {
				chosen, next = t, *n
			}
			if m.wrong != "" {
				wrong, breaking = m.wrong, t
			}
		})
		if wrong != "" {
			return wrong, append(steps, breaking)
		}
		if stuck != "" || total == 0 {
			return stuck, steps
		}
		s, steps = next, append(steps, chosen)
		if max(s.ends[src].nBatches, s.ends[dst].nBatches) == maxBatches {
			return "", steps // the state has no more room
		}
	}
}

// pack shortens runs of zeros, which most of a state is.
func pack(s *state) []byte {
	var buffer [2 * unsafe.Sizeof(state{})]byte
	out := buffer[:0]
	for b := bytesOf(s); len(b) > 0; {
		zeros := 0
		for zeros < min(255, len(b)-1) && b[zeros] == 0 {
			zeros++
		}
		out, b = append(out, byte(zeros), b[zeros]), b[zeros+1:]
	}
	return bytes.Clone(out)
}

func unpack(p []byte) (s state) {
	for b := bytesOf(&s); len(p) > 0; p = p[2:] {
		b[p[0]] = p[1]
		b = b[int(p[0])+1:]
	}
	return s
}

func (t step) String() string {
	who := [...]string{"S", "D"}[t.end]
	if t.friend >= 0 {
		who = fmt.Sprintf("%s's friend %c", who, 'F'+t.friend)
	}
	if t.n < 0 {
		return who + " " + t.what
	}
	return fmt.Sprintf("%s %s %d", who, t.what, t.n)
}
