package disk

import (
	"iter"
	"strings"

	"github.com/google/btree"
)

// Memory is a Disk for simulations and tests. Its driver decides the fate of the batch in flight, with
// [Memory.Complete] or [Memory.Drop]. The zero value is an empty disk.
type Memory struct {
	records  *btree.BTreeG[Change] // nil until the first write
	batch    []Change
	inFlight bool
	bytes    int
}

// Get implements Disk.
func (m *Memory) Get(key string) []byte {
	if m.records == nil {
		return nil
	}
	record, _ := m.records.Get(Change{Key: key})
	return record.Value
}

// Scan implements Disk.
func (m *Memory) Scan(prefix, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if m.records == nil {
			return
		}
		m.records.AscendGreaterOrEqual(Change{Key: max(prefix, from)}, func(record Change) bool {
			return strings.HasPrefix(record.Key, prefix) && yield(record.Key, record.Value)
		})
	}
}

// Commit implements Disk. It panics if a batch is in flight, which is a bug in the caller.
func (m *Memory) Commit(changes []Change) {
	if m.inFlight {
		panic("disk: a batch is already in flight")
	}
	m.batch, m.inFlight = changes, true
}

// InFlight reports whether a batch waits for Complete or Drop.
func (m *Memory) InFlight() bool { return m.inFlight }

// Complete makes the batch in flight durable.
func (m *Memory) Complete() {
	if m.records == nil {
		m.records = btree.NewWithFreeListG(8, func(a, b Change) bool { return a.Key < b.Key }, btree.NewFreeListG[Change](0))
	}
	for _, change := range m.batch {
		var old Change
		if change.Value == nil {
			old, _ = m.records.Delete(change)
		} else {
			old, _ = m.records.ReplaceOrInsert(change)
			m.bytes += len(change.Key) + len(change.Value)
		}
		m.bytes -= len(old.Key) + len(old.Value)
	}
	m.Drop()
}

// Drop forgets the batch in flight, as a failed write or a power cut does.
func (m *Memory) Drop() { m.batch, m.inFlight = nil, false }

// Clone copies what is durable, in constant time. The two disks then change independently.
func (m *Memory) Clone() *Memory {
	if m.records == nil {
		return &Memory{}
	}
	return &Memory{records: m.records.Clone(), bytes: m.bytes}
}

// Bytes is the size of all durable keys and values.
func (m *Memory) Bytes() int { return m.bytes }
