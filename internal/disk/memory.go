package disk

import (
	"maps"
	"slices"
)

const memorySize = 8 << 30

// Memory is a Disk for simulations and tests. Its driver decides the fate of each write in flight, with
// [Memory.Complete] or [Memory.Crash]. The zero value is an empty disk.
type Memory struct {
	logs    map[string]*memoryLog
	used    int64
	size    int64 // without the reserve
	limited bool
}

type memoryLog struct {
	first    uint64
	records  [][]byte
	inFlight *Write
	written  bool // see [Memory.FirstSync]
}

// Logs implements Disk.
func (m *Memory) Logs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.logs)), func(name string) bool { return len(m.logs[name].records) == 0 })
}

// Span implements Disk.
func (m *Memory) Span(log string) (first, next uint64) {
	if l := m.logs[log]; l != nil {
		return l.first, l.first + uint64(len(l.records))
	}
	return 1, 1
}

// Withholds implements Disk. A crash decides the fate of every write, so none is left in doubt.
func (m *Memory) Withholds(string) bool { return false }

// Withheld implements Disk.
func (m *Memory) Withheld(string) [][]byte { return nil }

// Read implements Disk.
func (m *Memory) Read(log string, index uint64) []byte {
	if first, next := m.Span(log); first <= index && index < next {
		return m.logs[log].records[index-first]
	}
	return nil
}

// Commit implements Disk. It panics if the log has a write in flight, or at a record that no store would take.
// Those are bugs in the caller.
func (m *Memory) Commit(log string, write Write) {
	if slices.ContainsFunc(write.Append, func(record []byte) bool { return len(record) == 0 || len(record) > MaxRecord }) {
		panic("disk: a record is empty or too long")
	}
	if m.logs == nil {
		m.logs = map[string]*memoryLog{}
	}
	if m.logs[log] == nil {
		m.logs[log] = &memoryLog{first: 1}
	}
	if m.logs[log].inFlight != nil {
		panic("disk: a write is already in flight")
	}
	m.logs[log].inFlight = &write
}

// Room implements Disk.
func (m *Memory) Room() Room {
	size := int64(memorySize)
	if m.limited {
		size = m.size
	}
	return Room{Size: memorySize, Used: m.used, Free: size - m.used, Reserve: FullReserve}
}

// SetFree acts as another program that fills the disk, or clears it, until Room has that much free.
func (m *Memory) SetFree(free int64) { m.size, m.limited = m.used+free, true }

// FirstSync makes sure of the records of a log's write in flight, unless they do not fit. The write then cannot fail.
func (m *Memory) FirstSync(log string) bool {
	l := m.logs[log]
	l.written = m.fits(l.inFlight)
	return l.written
}

// Written reports whether a log's write in flight has had that.
func (m *Memory) Written(log string) bool { return m.logs[log].written }

func (m *Memory) fits(w *Write) bool {
	need := size(w.Append)
	return need == 0 || need <= m.Room().Free+FullReserve
}

// Complete ends a log's write in flight. It reports false if that failed, for lack of room.
func (m *Memory) Complete(log string) bool {
	l := m.logs[log]
	w, written := *l.inFlight, l.written
	if l.inFlight, l.written = nil, false; !written && !m.fits(&w) {
		return false
	}
	for index, record := range w.Replace {
		if len(m.Read(log, index)) == len(record) {
			l.records[index-l.first] = record
		}
	}
	l.records, m.used = append(l.records, w.Append...), m.used+size(w.Append)
	drop := int(max(w.DropBelow, l.first) - l.first)
	if w.Erase {
		drop = len(l.records)
		delete(m.logs, log)
	}
	m.used -= size(l.records[:drop])
	clear(l.records[:drop])
	l.first, l.records = l.first+uint64(drop), l.records[drop:]
	return true
}

// Fail ends a log's write in flight, and leaves nothing of it.
func (m *Memory) Fail(log string) { m.logs[log].inFlight = nil }

// Crash ends all writes in flight. Of each, the disk has as many of the n new records as keep says, or all after
// its first sync. It reports whether the own log gained any.
func (m *Memory) Crash(keep func(n int) int) (ownGrew bool) {
	for _, name := range slices.Sorted(maps.Keys(m.logs)) {
		if w := m.logs[name].inFlight; w != nil {
			kept := keep(len(w.Append))
			if m.Written(name) {
				kept = len(w.Append)
			}
			*w = Write{Append: w.Append[:kept]}
			ownGrew = m.Complete(name) && kept > 0 && name == Own || ownGrew
		}
	}
	return ownGrew
}

// Damage makes the records that lose picks unreadable.
func (m *Memory) Damage(lose func(log string, index uint64) bool) {
	for _, name := range m.Logs() {
		l := m.logs[name]
		for i := range l.records {
			if lose(name, l.first+uint64(i)) {
				m.used -= int64(len(l.records[i]))
				l.records[i] = nil
			}
		}
	}
}

// Clone copies what is durable. The two disks then change independently.
func (m *Memory) Clone() *Memory {
	clone := &Memory{logs: map[string]*memoryLog{}, used: m.used}
	for name, l := range m.logs {
		clone.logs[name] = &memoryLog{first: l.first, records: slices.Clone(l.records)}
	}
	return clone
}

func size(records [][]byte) (bytes int64) {
	for _, record := range records {
		bytes += int64(len(record))
	}
	return bytes
}
