// Package explore visits the states of a model: all of them, the nearest first, or in random runs.
package explore

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A Step is one transition, as a trace shows it.
type Step struct {
	Who  string // may be empty
	Text string
	N    int  // it takes the place of a %d in the text, or else follows that; -1 if there is none
	Due  bool // a live node would keep trying it, which is not so of a fault or a client's choice
}

// An Expander calls visit for each successor of a state, always in the same order, with the promise that the step breaks or "".
// It returns the promise that the state itself breaks by being stuck, or "". A successor is valid only during its call.
type Expander[S any] func(s *S, visit func(step Step, next *S, broken string)) (stuck string)

// A Space is the states of one system. S must have no pointers, since states are stored as bytes.
type Space[S any] struct {
	Start       S
	NewExpander func() Expander[S] // called once for each goroutine
	Hash        func(*S) uint64    // equal for states that need not be told apart; Hash of this package if nil
	Full        func(*S) bool      // if not nil, a random run ends at a state that has no room for more
}

var seed = maphash.MakeSeed()

// Bytes returns the memory of a value.
func Bytes[T any](p *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p)) }

// Hash hashes a value's memory, with a seed that is new in each process.
func Hash[T any](p *T) uint64 { return maphash.Bytes(seed, Bytes(p)) }

// hash is never 0, which stands for a free slot.
func (p Space[S]) hash(s *S) uint64 {
	if p.Hash == nil {
		return max(Hash(s), 1)
	}
	return max(p.Hash(s), 1)
}

// A table is a set of hashes that many goroutines add to.
type table struct {
	slots []atomic.Uint64
	bits  int
}

// add reports whether the hash is new.
func (t table) add(h uint64) bool {
	for i := h >> (64 - t.bits); ; i = (i + 1) & (1<<t.bits - 1) {
		if t.slots[i].Load() == 0 && t.slots[i].CompareAndSwap(0, h) {
			return true
		}
		if t.slots[i].Load() == h {
			return false
		}
	}
}

// TableFull is what Exhaust returns in place of a promise if it had too little room.
const TableFull = "NOT FINISHED: the table is full; raise --bits"

// Exhaust visits every state, depth first and in parallel, with room for 2^bits. It stops at the first broken promise.
func (p Space[S]) Exhaust(bits int) (states int64, broken string) {
	seen := table{make([]atomic.Uint64, 1<<bits), bits}
	seen.add(p.hash(&p.Start))
	var count, idle atomic.Int64
	var failure atomic.Pointer[string]
	var pending, workers sync.WaitGroup
	fail := func(why string) { failure.CompareAndSwap(nil, &why) }
	work := make(chan S, 1024)
	pending.Add(1)
	work <- p.Start
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			expand := p.NewExpander()
			var stack []S
			var s S
			var added int64
			visit := func(_ Step, next *S, broken string) {
				if broken != "" {
					fail(broken)
				} else if failure.Load() == nil && seen.add(p.hash(next)) {
					stack = append(stack, *next)
					if added++; added%countEvery == 0 && count.Add(countEvery) > int64(len(seen.slots))/10*9 {
						fail(TableFull)
					}
				}
			}
			idle.Add(1)
			for first := range work {
				idle.Add(-1)
				for stack = append(stack[:0], first); len(stack) > 0 && failure.Load() == nil; {
					s, stack = stack[len(stack)-1], stack[:len(stack)-1]
					if stuck := expand(&s, visit); stuck != "" {
						fail(stuck)
					}
					if len(stack) > 1 && idle.Load() > 0 && len(work) == 0 {
						pending.Add(1)
						work <- stack[0]
						stack = slices.Delete(stack, 0, 1)
					}
				}
				idle.Add(1)
				pending.Done()
			}
			count.Add(added % countEvery)
		})
	}
	pending.Wait()
	close(work)
	workers.Wait()
	if why := failure.Load(); why != nil {
		broken = *why
	}
	return count.Load() + 1, broken
}

// countEvery spares the goroutines a shared write for each state. What they have yet to count must fit in a tenth of the table.
const countEvery = 64

// Shortest searches up to limit states breadth first, and returns a shortest way to a broken promise.
func (p Space[S]) Shortest(limit int) (states int, broken string, trace []Step) {
	type node struct {
		parent int32
		choice int16 // which of the parent's steps led here
	}
	expand := p.NewExpander()
	nodes := []node{{-1, 0}}
	seen := map[uint64]struct{}{p.hash(&p.Start): {}}
	queue := [][]byte{pack(&p.Start)}
	end := -1
	for at := 0; len(queue) > 0 && end < 0 && len(nodes) < limit; at++ {
		s := unpack[S](queue[0])
		queue[0], queue = nil, queue[1:]
		choice := int16(-1)
		stuck := expand(&s, func(_ Step, next *S, why string) {
			choice++
			h := p.hash(next)
			if _, old := seen[h]; end >= 0 || old && why == "" {
				return
			}
			seen[h] = struct{}{}
			nodes, queue = append(nodes, node{int32(at), choice}), append(queue, pack(next))
			if why != "" {
				end, broken = len(nodes)-1, why
			}
		})
		if stuck != "" {
			end, broken = at, stuck
		}
	}
	var choices []int16
	for at := end; at > 0; at = int(nodes[at].parent) {
		choices = append(choices, nodes[at].choice)
	}
	s := p.Start
	for _, want := range slices.Backward(choices) {
		from := s
		expand(&from, func(step Step, next *S, _ string) {
			if want--; want == -1 {
				s, trace = *next, append(trace, step)
			}
		})
	}
	return len(nodes), broken, trace
}

// Wander makes random runs of a system that is too large to exhaust, and returns the shortest that broke a promise.
func (p Space[S]) Wander(walks int) (broken string, trace []Step) {
	var lock sync.Mutex
	var workers sync.WaitGroup
	n := runtime.GOMAXPROCS(0)
	for w := range n {
		workers.Go(func() {
			expand := p.NewExpander()
			for i := w; i < walks; i += n {
				why, steps := p.walk(expand, rand.New(rand.NewPCG(uint64(i), 0)))
				lock.Lock()
				if why != "" && (broken == "" || len(steps) < len(trace)) {
					broken, trace = why, steps
				}
				lock.Unlock()
			}
		})
	}
	workers.Wait()
	return broken, trace
}

// walk gives each kind of step its own weight for the run, so that faults come late as well as early.
func (p Space[S]) walk(expand Expander[S], random *rand.Rand) (broken string, steps []Step) {
	weights := map[Step]float64{}
	for s := p.Start; p.Full == nil || !p.Full(&s); {
		var total float64
		var chosen, breaking Step
		var after S
		stuck := expand(&s, func(step Step, next *S, why string) {
			kind := step
			if kind.N = 0; weights[kind] == 0 {
				weights[kind] = math.Exp(-3 * random.Float64())
				if !step.Due {
					weights[kind] *= math.Exp(-4 * random.Float64())
				}
			}
			total += weights[kind]
			if random.Float64()*total < weights[kind] {
				chosen, after = step, *next
			}
			if why != "" {
				broken, breaking = why, step
			}
		})
		if broken != "" {
			return broken, append(steps, breaking)
		}
		if stuck != "" || total == 0 {
			return stuck, steps
		}
		s, steps = after, append(steps, chosen)
	}
	return "", steps
}

// pack shortens runs of zeros, which most of a state is.
func pack[S any](s *S) []byte {
	var buffer [1024]byte
	out := buffer[:0]
	for b := Bytes(s); len(b) > 0; {
		zeros := 0
		for zeros < min(255, len(b)-1) && b[zeros] == 0 {
			zeros++
		}
		out, b = append(out, byte(zeros), b[zeros]), b[zeros+1:]
	}
	return bytes.Clone(out)
}

func unpack[S any](p []byte) (s S) {
	for b := Bytes(&s); len(p) > 0; p = p[2:] {
		b[p[0]] = p[1]
		b = b[int(p[0])+1:]
	}
	return s
}
