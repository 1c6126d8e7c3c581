package format1

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io"
	"slices"

	"harborline.example/voltmesh/internal/wire"
)

// The store is a bbolt file with one bucket. bbolt trusts its file: a bad page can make it loop or fault. So the file
// is read with plain reads, and every offset is checked. These are the sizes and flags of bbolt's format 2.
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

const (
	bucketName   = "records"
	checksumSize = 4 // before each value
	// salvagedMark is set in the bucket's tally if the last start found damage and nothing has been written since.
	salvagedMark = 1
)

var native = binary.NativeEndian

// A piece is a part of the file, and where it begins.
type piece struct {
	data []byte
	at   int64
}

type meta struct{ root, pages, transaction uint64 }

type element struct {
	key   []byte
	value piece
	flags uint32 // in a leaf
	child uint64 // in a branch
}

// An audit is one pass over a file.
type audit struct {
	file    io.ReaderAt
	pages   uint64
	seen    map[uint64]bool
	visit   func(Record)
	sum     uint64 // over all records, so that it shows one that is missing or old
	records int
	damage  string // the first that was found
}

// Walk shows visit each intact record of a store in order, and describes the first damage that it finds, if any.
func Walk(file io.ReaderAt, size int64, visit func(Record)) (damage string) {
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
	if !leaf || len(elements) != 1 || len(elements[0].value.data) < headerSize {
		a.found("the root page is damaged")
		return
	}
	bucket := elements[0]
	if bucket.flags != bucketElement || string(bucket.key) != bucketName {
		a.found("the root page is damaged")
	}
	page := piece{bucket.value.data[headerSize:], bucket.value.at + headerSize} // a small bucket lies inline
	if top := native.Uint64(bucket.value.data); top != 0 {
		page = a.page(top)
	}
	a.tree(page, nil, nil, 0)
	switch native.Uint64(bucket.value.data[8:]) {
	case a.sum:
	case a.sum | salvagedMark:
		a.found("records were lost before the last start")
	default:
		a.found("records are missing")
	}
}

// tree reads what lies under a page, whose keys must be at least low, and below high unless that is nil.
func (a *audit) tree(page piece, low, high []byte, depth int) {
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
		} else if value := checked(e.key, e.value.data); value == nil {
			a.found("a record fails its checksum")
		} else if inOrder {
			a.sum += wire.Mix(uint64(binary.BigEndian.Uint32(e.value.data))+1) &^ salvagedMark
			a.records++
			a.visit(Record{string(e.key), value, a.file, e.value.at + checksumSize})
			previous = e.key
		}
	}
}

// page reads a page with those that it overflows into, or returns none.
func (a *audit) page(id uint64) piece {
	page := make([]byte, pageSize)
	if !a.claim(id, page) {
		return piece{}
	}
	overflow := uint64(native.Uint32(page[12:]))
	if native.Uint64(page) != id || overflow > min(a.pages-id-1, maxOverflowSize/pageSize) {
		a.found("the header of page %d is damaged", id)
		return piece{page, int64(id) * pageSize}
	}
	page = append(page, make([]byte, overflow*pageSize)...)
	a.claim(id+1, page[pageSize:])
	return piece{page, int64(id) * pageSize}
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
func (a *audit) elements(p piece) (elements []element, leaf bool) {
	page := p.data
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
		e.key, e.value = rest[start:split], piece{rest[split : split+valueSize], p.at + int64((1+i)*headerSize) + int64(split)}
		elements = append(elements, e)
	}
	return elements, kind == leafPage
}

// checked returns the value of a stored record, or nil if it fails its checksum.
func checked(key, record []byte) []byte {
	if len(record) < checksumSize {
		return nil
	}
	value := record[checksumSize:]
	if binary.BigEndian.Uint32(record) != crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)+uint32(len(key)) {
		return nil
	}
	return value
}
