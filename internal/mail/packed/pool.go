package packed

// A Ref stands for a value in a Pool.
type Ref uint32

// A Pool stores equal values once, for as long as any is in use. The zero value is empty.
type Pool[T comparable] struct {
	slots  []slot[T]
	refs   map[T]Ref
	free   []Ref
	latest Ref
}

type slot[T any] struct {
	value T
	uses  int
}

// Add counts one more use of a value.
func (p *Pool[T]) Add(v T) Ref {
	if len(p.slots) == 0 || p.slots[p.latest].uses == 0 || p.slots[p.latest].value != v {
		p.latest = p.slotFor(v)
	}
	p.slots[p.latest].uses++
	return p.latest
}

func (p *Pool[T]) slotFor(v T) Ref {
	ref, known := p.refs[v]
	if known {
		return ref
	}
	if n := len(p.free) - 1; n >= 0 {
		ref, p.free = p.free[n], p.free[:n]
	} else {
		ref, p.slots = Ref(len(p.slots)), append(p.slots, slot[T]{})
	}
	if p.refs == nil {
		p.refs = map[T]Ref{}
	}
	p.slots[ref].value, p.refs[v] = v, ref
	return ref
}

// Get returns a value, which must not be changed. The pointer lasts until the next Add or Release.
func (p *Pool[T]) Get(ref Ref) *T { return &p.slots[ref].value }

// Release ends one use.
func (p *Pool[T]) Release(ref Ref) {
	s := &p.slots[ref]
	if s.uses--; s.uses == 0 {
		delete(p.refs, s.value)
		*s, p.free = slot[T]{}, append(p.free, ref)
	}
}
