package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"io"
	"slices"
)

// bbolt trusts its file: a bad page can make it loop, fault, or panic on a goroutine that nobody can guard. So the
// file is first read here, with plain reads and every offset checked. These are the sizes and flags of its format 2.
const (
	pageSize        = 4096
	headerSize      = 16 // of a page, of an element, and of a bucket
	metaSize        = 56 // without its checksum
	branchPage      = 1
	leafPage        = 2
	metaPage        = 4
	bucketElement   = 1
	maxDepth        = 32
	maxOverflowSize = 64 << 20
)

var native = binary.NativeEndian

type meta struct{ root, pages, transaction uint64 }

type element struct {
	key, value []byte
	flags      uint32 // in a leaf
	child      uint64 // in a branch
}

// An audit is one pass over a file.
type audit struct {
	file    io.ReaderAt
	pages   uint64
	seen    map[uint64]bool
	visit   func(key, value []byte)
	sum     tally
	records int
	damage  string // the first that was found
}

// auditFile shows visit each intact record in order, and describes the first damage that it finds, if any.
func auditFile(file io.ReaderAt, size int64, visit func(key, value []byte)) (damage string) {
	a := &audit{file: file, visit: visit}
	for _, m := range a.metas() {
		a.pages, a.seen = min(m.pages, uint64(size/pageSize)), map[uint64]bool{}
		if a.pages < m.pages {
			a.found("the file is cut short")
		}
		a.root(m.root)
		if a.damage == "" || a.records > 0 {
			break // otherwise the commit before this one may have more to give
		}
	}
	return a.damage
}

func (a *audit) found(format string, args ...any) {
	if a.damage == "" {
		a.damage = fmt.Sprintf(format, args...)
	}
}

// metas returns the intact meta pages, newest first. Each lies in one sector, so a power cut does not tear it.
func (a *audit) metas() (metas []meta) {
	for id := range uint64(2) {
		var page [headerSize + metaSize + 8]byte
		_, err := a.file.ReadAt(page[:], int64(id)*pageSize)
		m, sum := page[headerSize:], fnv.New64a()
		sum.Write(m[:metaSize])
		if err != nil || native.Uint64(m[metaSize:]) != sum.Sum64() {
			a.found("meta page %d is damaged", id)
			continue
		}
		if native.Uint64(page[:]) != id || native.Uint16(page[8:]) != metaPage {
			a.found("the header of meta page %d is damaged", id)
		}
		metas = append(metas, meta{native.Uint64(m[16:]), native.Uint64(m[40:]), native.Uint64(m[48:])})
	}
	if len(metas) == 2 && metas[0].transaction < metas[1].transaction {
		slices.Reverse(metas)
	}
	return metas
}

// root reads the page that holds the one bucket.
func (a *audit) root(id uint64) {
	elements, leaf := a.elements(a.page(id))
	if !leaf || len(elements) != 1 || len(elements[0].value) < headerSize {
		a.found("the root page is damaged")
		return
	}
	bucket := elements[0]
	if bucket.flags != bucketElement || !bytes.Equal(bucket.key, bucketName) {
		a.found("the root page is damaged")
	}
	page := bucket.value[headerSize:] // a small bucket lies inline
	if top := native.Uint64(bucket.value); top != 0 {
		page = a.page(top)
	}
	a.tree(page, nil, nil, 0)
	switch tally(native.Uint64(bucket.value[8:])) {
	case a.sum:
	case a.sum | salvagedMark:
		a.found("records were lost before the last start")
	default:
		a.found("records are missing")
	}
}

// tree reads what lies under a page, whose keys must be at least low, and below high unless that is nil.
func (a *audit) tree(page, low, high []byte, depth int) {
	elements, leaf := a.elements(page)
	if depth > maxDepth || len(elements) == 0 && (depth > 0 || !leaf) {
		a.found("a page is empty or out of place")
		return
	}
	var previous []byte
	for i, e := range elements {
		inOrder := bytes.Compare(e.key, low) >= 0 && bytes.Compare(e.key, previous) > 0 &&
			(high == nil || bytes.Compare(e.key, high) < 0)
		if !inOrder || e.flags != 0 {
			a.found("a key is damaged or out of order")
		}
		if !leaf {
			next := high
			if i+1 < len(elements) {
				next = elements[i+1].key
			}
			a.tree(a.page(e.child), e.key, next, depth+1)
			previous = e.key
		} else if value := unseal(e.key, e.value); value == nil {
			a.found("a record fails its checksum")
		} else if inOrder {
			a.sum += tallyOf(e.value)
			a.records++
			a.visit(e.key, value)
			previous = e.key
		}
	}
}

// page reads a page with those that it overflows into, or returns nil.
func (a *audit) page(id uint64) []byte {
	page := make([]byte, pageSize)
	if !a.claim(id, page) {
		return nil
	}
	overflow := uint64(native.Uint32(page[12:]))
	if native.Uint64(page) != id || overflow > min(a.pages-id-1, maxOverflowSize/pageSize) {
		a.found("the header of page %d is damaged", id)
		return page
	}
	page = append(page, make([]byte, overflow*pageSize)...)
	a.claim(id+1, page[pageSize:])
	return page
}

// claim reads the pages from id on into b. No page belongs to the tree twice.
func (a *audit) claim(id uint64, b []byte) bool {
	for i := range uint64(len(b) / pageSize) {
		if id < 2 || id+i >= a.pages || a.seen[id+i] {
			a.found("a reference to page %d is damaged", id+i)
			return false
		}
		a.seen[id+i] = true
	}
	if _, err := a.file.ReadAt(b, int64(id)*pageSize); err != nil && len(b) > 0 {
		a.found("page %d cannot be read: %v", id, err)
		return false
	}
	return true
}

// elements returns those of the page's elements that lie inside it.
func (a *audit) elements(page []byte) (elements []element, leaf bool) {
	if len(page) < headerSize {
		a.found("a page is missing")
		return nil, false
	}
	kind, count := native.Uint16(page[8:]), int(native.Uint16(page[10:]))
	if kind != leafPage && kind != branchPage || (1+count)*headerSize > len(page) {
		a.found("the header of a page is damaged")
		return nil, false
	}
	for i := range count {
		var e element
		var valueSize uint64
		rest := page[(1+i)*headerSize:] // an element's position counts from the element
		fields := rest
		if kind == leafPage {
			e.flags, valueSize, fields = native.Uint32(rest), uint64(native.Uint32(rest[12:])), rest[4:]
		} else {
			e.child = native.Uint64(rest[8:])
		}
		start := uint64(native.Uint32(fields))
		split := start + uint64(native.Uint32(fields[4:]))
		if split+valueSize > uint64(len(rest)) {
			a.found("a record lies outside its page")
			continue
		}
		e.key, e.value = rest[start:split], rest[split:split+valueSize]
		elements = append(elements, e)
	}
	return elements, kind == leafPage
}
