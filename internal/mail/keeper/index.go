package keeper

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/sorts"
	"harborline.example/voltmesh/internal/wire"
)

const pageSize = 64

// An index lists a shelf's batches by mark. A quiet friend's batches are hardly larger than a held, so each is stored
// as its difference from the one before, in about ten bytes.
type index struct {
	pages []*page // none is empty
	count int
	bytes int64
}

// A page is a stretch of an index.
type page struct {
	first        mark.Mark
	last, oldest held // by mark, and by index
	count        int
	parcels      bool
	data         []byte
}

func (p *page) push(h held) {
	if p.count == 0 {
		p.first = h.Mark
	}
	if p.count == 0 || h.index < p.oldest.index {
		p.oldest = h
	}
	b := binary.AppendVarint(h.Run.Append(p.data, p.last.End()), int64(h.index-p.last.index))
	b = binary.AppendUvarint(binary.AppendVarint(b, h.at-p.last.at-int64(p.last.size)), uint64(h.size))
	p.data, p.last, p.count, p.parcels = b, h, p.count+1, p.parcels || IsParcel(h.Mark)
}

func (p *page) all(yield func(held) bool) {
	r := wire.NewReader(p.data)
	signed := func() int64 { v := r.Uvarint(); return int64(v>>1) ^ -int64(v&1) }
	for h := (held{}); r.Len() > 0; {
		h = held{mark.ReadRun(r, h.End()), h.index + uint64(signed()), h.at + int64(h.size) + signed(), int(r.Uvarint())}
		if !yield(h) {
			return
		}
	}
}

// keptWhole is true only if the label drops none of the page.
func (p *page) keptWhole(l *label) bool {
	return !p.first.Less(l.floor) && !(p.parcels && l.refilled) && (!p.first.Less(l.termFloor) || p.last.Term < l.termFloor.Term)
}

func (x *index) all(yield func(held) bool) {
	for _, p := range x.pages {
		for h := range p.all {
			if !yield(h) {
				return
			}
		}
	}
}

// pageOf returns the first page that does not end before a mark.
func (x *index) pageOf(m mark.Mark) int {
	return sort.Search(len(x.pages), func(i int) bool { return !x.pages[i].last.Less(m) })
}

// find returns the batch that begins at a mark.
func (x *index) find(m mark.Mark) (held, bool) {
	if i := x.pageOf(m); i < len(x.pages) {
		for h := range x.pages[i].all {
			if h.Mark == m {
				return h, true
			}
		}
	}
	return held{}, false
}

// add replaces any other record of that batch.
func (x *index) add(h held) {
	x.count, x.bytes = x.count+1, x.bytes+int64(h.size)
	i := x.pageOf(h.Mark)
	if i == len(x.pages) {
		if i == 0 || x.pages[i-1].count >= pageSize {
			x.pages = append(x.pages, &page{})
		}
		x.pages[len(x.pages)-1].push(h)
		return
	}
	list := slices.AppendSeq(make([]held, 0, pageSize+1), x.pages[i].all)
	if at, had := slices.BinarySearchFunc(list, h, func(a, b held) int { return a.Compare(b.Mark) }); had {
		x.count, x.bytes, list[at] = x.count-1, x.bytes-int64(list[at].size), h
	} else {
		list = slices.Insert(list, at, h)
	}
	if half := len(list) / 2; len(list) > pageSize {
		x.pages, list = slices.Insert(x.pages, i+1, newPage(list[half:])), list[:half]
	}
	x.pages[i] = newPage(list)
}

func newPage(list []held) *page {
	p := &page{}
	for _, h := range list {
		p.push(h)
	}
	return p
}

// drop removes what a label has dropped.
func (x *index) drop(l *label) {
	for i, p := range x.pages {
		if p.keptWhole(l) {
			continue
		}
		x.pages[i] = &page{}
		for h := range p.all {
			if l.dropped(h) {
				x.count, x.bytes = x.count-1, x.bytes-int64(h.size)
			} else {
				x.pages[i].push(h)
			}
		}
	}
	x.pages = slices.DeleteFunc(x.pages, func(p *page) bool { return p.count == 0 })
}

// oldest returns the first record that a label keeps, unless the given one comes before that.
func (x *index) oldest(l *label, first held) held {
	for _, p := range x.pages {
		switch {
		case p.oldest.index >= first.index:
		case !l.dropped(p.oldest):
			first = p.oldest
		default:
			for h := range p.all {
				if h.index < first.index && !l.dropped(h) {
					first = h
				}
			}
		}
	}
	return first
}

// front lists the first records in the log's order: those that it takes to reach so many bytes, and the next.
func (x *index) front(bytes int64) (list []held) {
	cut := func() {
		sorts.By(list, func(a, b held) int { return cmp.Compare(a.index, b.index) })
		n := 0
		for left := bytes; n < len(list) && left > 0; n++ {
			left -= int64(list[n].size)
		}
		list = list[:min(n+1, len(list))]
	}
	most := pageSize
	for h := range x.all {
		if list = append(list, h); len(list) > most {
			cut()
			most = 2*len(list) + pageSize
		}
	}
	cut()
	return list
}

func (x *index) holdings() (list []Holding) {
	latest := map[mark.Mark]int{} // for each boot, a place in the list
	for h := range x.all {
		boot := mark.Mark{Term: h.Term, Boot: h.Boot}
		if n, begun := latest[boot]; begun && list[n].Last+1 == h.Place && list[n].Bytes < holdingSize {
			list[n].Last, list[n].Bytes = h.Last, list[n].Bytes+h.size
		} else {
			latest[boot], list = len(list), append(list, Holding{h.Run, h.size})
		}
	}
	sorts.By(list, func(a, b Holding) int { return mark.ByBoot(a.Mark, b.Mark) })
	return list
}
