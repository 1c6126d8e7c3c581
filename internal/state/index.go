package state

import (
	"cmp"
	"iter"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// An index is the rows and tombstones that some records add up to. It has the keys, and where the values lie in the log.
type index struct {
	history history
	positions
	owners     map[mail.Tray][]*partition // by table
	siblings   map[*row][]version         // a row's further versions, which only a fork or a loss brings
	chunks     map[position]*chunk
	heldBack   map[position]dropped // what a write replaces once it has all its chunks
	inherited  map[position]key     // see Store.Inherit
	tombstones tombstones
	usage      [classes]usage
	// madeLater is [Store.madeLater], or nil.
	madeLater func(m, other mark.Mark) bool

	// These last from a record that arrives until settle.
	replacedEarly map[mark.Mark]bool // versions whose replacement has come first
	unsettled     bool

	erasedUpTo mark.Mark // the highest key of a record that a tombstone has hidden, and wants purged
	clock      uint64    // counts the changes; see row.changed and partition.edition
}

// A usage is the bytes that something takes.
type usage struct{ log, memory int }

func (u *usage) add(o usage, times int) { u.log, u.memory = u.log+times*o.log, u.memory+times*o.memory }

// A partition is one owner's rows in one table. It exists while it has any.
type partition struct {
	owner   mail.Tray
	table   TableID
	class   Class
	byName  *btree.BTreeG[*row]
	byAge   *btree.BTreeG[*row] // it is empty while the index is unsettled
	bytes   int                 // see Quota
	edition uint64              // see Cursor
}

// A shelter has 100,000 rows, so a field that few need belongs in extra.
type row struct {
	name    string
	changed uint64
	version
}

// A version is one write of a row that no later one has replaced.
type version struct {
	at, born position
	home     maillog.Home
	extra    *extra
	size     uint16 // of its record
	tail     uint16 // and of the part of its value in that
	class    Class
	bias     Bias
}

type extra struct {
	value      []byte  // of a Reserved row
	births     []stamp // if born does not say all
	rank       mark.Mark
	firstChunk position
	chunks     int
}

// A chunk is part of a long value. Its row or its own record may be missing for a time.
type chunk struct {
	home  maillog.Home
	size  int // of its record, or 0 if that is missing
	class Class
	stray *key // of its row, if that is missing
}

// What the parts of an index take in memory, with their shares of the trees and maps. TestMemoryIsNotUnderstated checks them.
const (
	word            = int(unsafe.Sizeof(uintptr(0)))
	rowMemory       = 48 + 7*word
	extraMemory     = 48 + 8*word
	chunkMemory     = 48 + 8*word
	partitionMemory = 128 + 48*word
)

func newIndex(h history) *index {
	return &index{
		history: h, positions: positions{numbers: map[mark.Mark]position{}}, owners: map[mail.Tray][]*partition{}, siblings: map[*row][]version{},
		chunks: map[position]*chunk{}, heldBack: map[position]dropped{}, inherited: map[position]key{}, tombstones: newTombstones(), replacedEarly: map[mark.Mark]bool{},
	}
}

func newTree[T any](less func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
}

func (x *index) findPartition(k key) (i int, found bool) {
	return slices.BinarySearchFunc(x.owners[k.owner], k.table, func(p *partition, t TableID) int { return cmp.Compare(p.table, t) })
}

// partition returns nil if the key's owner has no row in its table.
func (x *index) partition(k key) *partition {
	if i, found := x.findPartition(k); found {
		return x.owners[k.owner][i]
	}
	return nil
}

func (x *index) addPartition(k key, class Class) *partition {
	x.clock++
	p := &partition{
		owner: k.owner, table: k.table, class: class, edition: x.clock,
		byName: newTree(func(a, b *row) bool { return a.name < b.name }), byAge: newTree(func(a, b *row) bool { return a.changed < b.changed }),
	}
	i, _ := x.findPartition(k)
	x.owners[k.owner] = slices.Insert(x.owners[k.owner], i, p)
	x.usage[class].memory += partitionMemory
	return p
}

func (x *index) removePartition(p *partition) {
	x.usage[p.class].memory -= partitionMemory
	if x.owners[p.owner] = slices.DeleteFunc(x.owners[p.owner], func(q *partition) bool { return q == p }); len(x.owners[p.owner]) == 0 {
		delete(x.owners, p.owner)
	}
}

// partitions yields them in no order.
func (x *index) partitions(yield func(*partition) bool) {
	for _, all := range x.owners {
		for _, p := range all {
			if !yield(p) {
				return
			}
		}
	}
}

func (p *partition) key(r *row) key { return key{p.owner, p.table, r.name} }

// row returns nil if there is none.
func (x *index) row(k key) (p *partition, r *row) {
	if p = x.partition(k); p != nil {
		r, _ = p.byName.Get(&row{name: k.name})
	}
	return p, r
}

// rowsIn yields those of a span, in order. The index must not change meanwhile.
func (x *index) rowsIn(s span) iter.Seq2[*partition, *row] {
	return func(yield func(*partition, *row) bool) {
		more := true
		for _, p := range x.owners[s.owner] {
			if more && (s.scope == wholeOwner || p.table == s.table) {
				p.byName.Ascend(&row{name: s.name}, func(r *row) bool {
					if !s.has(p.key(r)) {
						return false
					}
					more = yield(p, r)
					return more
				})
			}
		}
	}
}

// versions yields those of a row, which may be nil.
func (x *index) versions(r *row) iter.Seq[*version] {
	return func(yield func(*version) bool) {
		if r == nil || !yield(&r.version) {
			return
		}
		for i := range x.siblings[r] {
			if !yield(&x.siblings[r][i]) {
				return
			}
		}
	}
}

// version returns nil if the index has none with that key and mark.
func (x *index) version(k key, m mark.Mark) *version {
	_, r := x.row(k)
	for v := range x.versions(r) {
		if x.mark(v.at) == m {
			return v
		}
	}
	return nil
}

func (v *version) extras() extra {
	if v.extra == nil {
		return extra{}
	}
	return *v.extra
}

func (x *index) births(v *version) []stamp {
	if births := v.extras().births; births != nil {
		return births
	}
	return []stamp{{at: x.mark(v.born)}}
}

// rank orders the versions of one row. Each is above all that its writer saw.
func (x *index) rank(v *version) mark.Mark {
	return mark.Max(v.extras().rank, x.history.Key(x.mark(v.at)))
}

// chunkPositions yields those of a version's value.
func (v *version) chunkPositions(yield func(position) bool) {
	for e, i := v.extras(), 0; i < e.chunks && yield(e.firstChunk+position(i)); i++ {
	}
}

// quotaBytes is what a version counts for in Quota.Bytes.
func (v *version) quotaBytes(name string) int {
	return len(name) + v.extras().chunks*MaxReservedValue + int(v.tail)
}

// rounded is at least what an allocation of so many bytes takes.
func rounded(bytes int) int { return bytes + bytes/8 + 16 }

func (v *version) usage(name string) usage {
	u := usage{int(v.size) + maillog.RecordOverhead, rowMemory + (len(name)+15)&^15}
	if v.extra != nil {
		u.memory += extraMemory + rounded(len(v.extra.value))
		for i := range v.extra.births {
			u.memory += v.extra.births[i].memory()
		}
	}
	return u
}

func (s *stamp) memory() int {
	return rounded(int(unsafe.Sizeof(*s)) + 8*cap(s.terms) + 4*cap(s.boots))
}

func (c *chunk) usage() usage { return usage{c.size + maillog.RecordOverhead, chunkMemory} }

// insert adds a version, and makes its row the latest to have changed.
func (x *index) insert(k key, v version) {
	p, r := x.row(k)
	if p == nil {
		p = x.addPartition(k, v.class)
	}
	if r == nil {
		r = &row{name: k.name, version: v}
		p.byName.Set(r)
	} else {
		x.siblings[r] = append(x.siblings[r], v)
		p.byAge.Delete(r)
	}
	x.clock++
	if r.changed = x.clock; !x.unsettled {
		p.byAge.Load(r)
	}
	p.bytes += v.quotaBytes(k.name)
	x.usage[v.class].add(v.usage(k.name), 1)
	for at := range v.chunkPositions {
		x.chunkAt(at, v.class).stray = nil
	}
}

// remove takes some versions from a row, and the row with its last.
func (x *index) remove(p *partition, r *row, such func(*version) bool) (removed bool) {
	var left []version
	for v := range x.versions(r) {
		if !such(v) {
			left = append(left, *v)
			continue
		}
		removed, p.bytes = true, p.bytes-v.quotaBytes(r.name)
		x.usage[v.class].add(v.usage(r.name), -1)
		delete(x.inherited, v.at)
		for at := range v.chunkPositions {
			x.removeChunk(at)
		}
	}
	if !removed {
		return false
	}
	if delete(x.siblings, r); len(left) > 1 {
		x.siblings[r] = left[1:]
	}
	if len(left) > 0 {
		r.version = left[0]
		return true
	}
	p.byAge.Delete(r)
	if p.byName.Delete(r); p.byName.Len() == 0 {
		x.removePartition(p)
	}
	return true
}

// chunkAt adds one that is missing, if need be.
func (x *index) chunkAt(at position, class Class) *chunk {
	if x.chunks[at] == nil {
		x.chunks[at] = &chunk{class: class}
		x.usage[class].add(x.chunks[at].usage(), 1)
	}
	return x.chunks[at]
}

func (x *index) removeChunk(at position) {
	if c := x.chunks[at]; c != nil {
		x.usage[c.class].add(c.usage(), -1)
		delete(x.chunks, at)
	}
}

// total adds up the usage of the tombstones and of the classes before end.
func (x *index) total(end Class) usage {
	u := x.tombstones.usage
	for _, more := range x.usage[:end] {
		u.add(more, 1)
	}
	return u
}
