// Package prefetch shortens a large simulation's waits for memory.
//
// Each event finds its node cold, and the node's code would wait once for each pointer that it follows. One such wait lasts as long
// as fetching 3 kB in bulk. A [Plan] follows all pointers of a level together, and so waits once a level. It only reads.
package prefetch

import (
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

const (
	word = unsafe.Sizeof(uintptr(0))
	// Little of an array or a slice that is longer than this is used at a time, so it is left out.
	longestList = 512
	// mostObjects is how many a walk looks into. It leaves out the rest.
	mostObjects = 96
)

// A Plan says what to fetch of a T, and of the objects under it.
type Plan[T any] struct{ root *layout }

// A layout is the plan for one type.
type layout struct {
	of    reflect.Type
	size  uintptr
	spans []span
	edges []edge
}

type span struct{ offset, size uintptr }

// An edge is a field that refers to other memory.
type edge struct {
	offset uintptr
	slice  bool
	to     *layout
}

// opaque stands for the value in an interface.
var opaque = &layout{spans: []span{{0, 1}}}

// For plans a walk along the pointers, slices and interfaces whose types are in a list, as package reflect prints them. So it can
// name private types, and one that no longer exists does no harm. Each type is reached by its first shortest way alone, which
// leaves out the pointers that lead back.
func For[T any](types string) Plan[T] {
	p := planner{names: strings.Fields(types)}
	root := p.enter(reflect.TypeFor[T]())
	for i := 0; i < len(p.layouts); i++ {
		p.add(p.layouts[i], p.layouts[i].of, 0)
	}
	return Plan[T]{root}
}

type planner struct {
	names   []string
	layouts []*layout
}

func (p *planner) enter(t reflect.Type) *layout {
	l := &layout{of: t, size: t.Size()}
	p.layouts = append(p.layouts, l)
	return l
}

// add plans for a value at an offset in an object.
func (p *planner) add(l *layout, t reflect.Type, offset uintptr) {
	switch kind := t.Kind(); {
	case kind == reflect.Struct:
		for f := range t.Fields() {
			p.add(l, f.Type, offset+f.Offset)
		}
		return
	case kind == reflect.Array:
		for i := 0; i < t.Len() && t.Size() <= longestList; i++ {
			p.add(l, t.Elem(), offset+uintptr(i)*t.Elem().Size())
		}
		return
	case !slices.Contains(p.names, t.String()):
	case kind == reflect.Interface:
		l.edges = append(l.edges, edge{offset + word, false, opaque})
	case kind != reflect.Pointer && kind != reflect.Slice:
	case !slices.ContainsFunc(p.layouts, func(l *layout) bool { return l.of == t.Elem() }):
		l.edges = append(l.edges, edge{offset, kind == reflect.Slice, p.enter(t.Elem())})
	}
	if n := len(l.spans) - 1; n >= 0 && offset < l.spans[n].offset+l.spans[n].size+word {
		l.spans[n].size = offset + t.Size() - l.spans[n].offset
	} else {
		l.spans = append(l.spans, span{offset, t.Size()})
	}
}

// A Choice picks the elements [From:To] of each slice whose length is Of.
type Choice struct{ Of, From, To int }

type object struct {
	at unsafe.Pointer
	*layout
}

// Walk fetches what can be reached from root. Nothing may change that meanwhile.
func (p Plan[T]) Walk(root *T, choice Choice) {
	p.root.walk(unsafe.Pointer(root), choice, func(unsafe.Pointer) {})
}

func (l *layout) walk(root unsafe.Pointer, choice Choice, entered func(unsafe.Pointer)) {
	l.fetch(root)
	queue, end := [mostObjects]object{{root, l}}, 1 // an array on the stack needs no write barriers
	for i := 0; i < end; i++ {
		entered(queue[i].at)
		for _, e := range queue[i].edges {
			field := unsafe.Add(queue[i].at, e.offset)
			at, from, to, fetched := *(*unsafe.Pointer)(field), 0, 1, false
			if at == nil {
				continue
			}
			if e.slice {
				from, to, fetched = e.to.fetchSlice(at, len(*(*[]byte)(field)), choice)
			}
			for ; from < to; from++ {
				element := unsafe.Add(at, uintptr(from)*e.to.size)
				if !fetched {
					e.to.fetch(element)
				}
				if len(e.to.edges) > 0 && end < mostObjects {
					queue[end], end = object{element, e.to}, end+1
				}
			}
		}
	}
}

// fetchSlice fetches a short slice whole, with the place of its next element. It returns the elements to go on with.
func (l *layout) fetchSlice(at unsafe.Pointer, length int, choice Choice) (from, to int, fetched bool) {
	if size := uintptr(length+1) * l.size; size <= longestList {
		lines(uintptr(at), size)
		to, fetched = length, true
	}
	if length == choice.Of {
		from, to = choice.From, choice.To
	}
	return from, to, fetched
}

func (l *layout) fetch(at unsafe.Pointer) {
	for _, s := range l.spans {
		lines(uintptr(at)+s.offset, s.size)
	}
}

// Object fetches one object, and nothing that it refers to.
func Object[T any](object *T) { lines(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object)) }

// Slice is like Object, for a slice's elements.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(uintptr(unsafe.Pointer(&s[0])), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}
