package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// Events tell the driver what happens in the background.
type Events struct {
	// Written is called, on a goroutine of its own, once an append to the own log has synced its records. Finished follows it,
	// and that write does not fail unless the store breaks. It may be nil.
	Written func()
	// Finished is called on the write's goroutine when a write has ended. The driver then calls Settle.
	Finished func(log string)
	// Broken is called once, on any goroutine and perhaps from within a read, if the store has to be opened again:
	// damage has shown, or a write is in doubt. No write succeeds from then on, and those in flight may or may not
	// be in the files.
	Broken func(error)
	// Late is called by an opening for each record that can be read again after it was taken for lost. It returns what is to
	// be appended to that log, or nil. Without it the record is appended as it is.
	Late func(log string, record []byte) []byte
}

// Stats count the writes since the store was opened.
type Stats struct {
	Commits, Failures uint64
	Took              time.Duration // by them all, added up
	Err               error         // why the latest write failed, or nil if it did not
}

// A Store's methods are for one goroutine at a time. Only writes run beside them.
type Store struct {
	files    files
	events   Events
	origin   disk.Origin
	damage   string
	inMemory bool
	stats    Stats

	doubts

	unread       unreadRecords // does not change once the store is open
	unreadShared []string      // nor do the shared files that may have some of those
	noteUnread   func() error  // saveUnread, until that has succeeded
	unwatch      func()
	watching     sync.WaitGroup

	logs     map[string]log
	inFlight map[string]*result
	cursor   cursor
	recent   recent
	padded   bool // space.padding is up to date

	// Set by secure:
	place  atomic.Value // the folder's fs.FileInfo, which Open sets too if there is one
	direct bool         // the disk takes single sectors

	heads  *heads
	space  *space
	secure func() error // see [survey.secure]; it does nothing once it has succeeded
	adopt  func() error // see heads.provisional

	writer  writer
	herald  herald
	turns   turns
	rounds  *rounds
	shared  shared
	broken  atomic.Bool
	writing sync.WaitGroup
}

var _ disk.Disk = (*Store)(nil)

// The result of a write belongs to its goroutine until Finished is called.
type result struct {
	log   log
	added [][]byte
	dead  []segment
	grown int64
	took  time.Duration
	err   error
}

// Origin says what Open could tell of the files' past.
func (s *Store) Origin() disk.Origin { return s.origin }

// Damage describes damage that was found, or is empty. That to a friend's log neither breaks the store nor makes it suspect: its
// records read as absent, which is all that a keeper needs to know. Only an opening can take an I/O error for damage.
func (s *Store) Damage() string { return s.damage }

// InMemory reports whether a power cut erases the store.
func (s *Store) InMemory() bool { return s.inMemory }

// Stats counts the settled writes.
func (s *Store) Stats() Stats { return s.stats }

// Logs implements [disk.Disk].
func (s *Store) Logs() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.logs)), func(name string) bool { return s.logs[name].empty() })
}

// Span implements [disk.Disk].
func (s *Store) Span(name string) (first, next uint64) {
	l := s.log(name)
	return l.first, l.next
}

// Recent is Read for a record that is still in memory, so it cannot hang. It returns nil for any other.
func (s *Store) Recent(name string, index uint64) []byte {
	if name != disk.Own || !s.log(name).has(index) {
		return nil
	}
	return s.recent.read(index)
}

// Read implements [disk.Disk].
func (s *Store) Read(name string, index uint64) []byte {
	l := s.log(name)
	if record := s.Recent(name, index); record != nil || !l.has(index) {
		return record
	}
	seg := l.segmentOf(index)
	opens := s.cursor.name != seg.name
	record, err := s.cursor.read(s.files, seg, index)
	for swaps := 0; err == errDamaged && s.inFlight[name] != nil && swaps < mostSwaps; swaps++ {
		record, err = s.cursor.read(s.files, seg, index)
		opens = true
	}
	if opens && s.replaced() {
		s.cursor.close()
		s.fail(errReplaced)
		return nil
	}
	if err != nil {
		err = fmt.Errorf("record %d of the log %s cannot be read: %w", index, name, err)
		if name != disk.Own && (lost(err) && !errors.Is(err, syscall.EIO) || errors.Is(err, errDamaged)) {
			s.damage = cmp.Or(s.damage, err.Error())
		} else {
			s.fail(err)
		}
	}
	return record
}

// Room implements [disk.Disk].
func (s *Store) Room() disk.Room {
	if !s.padded {
		s.space.padding, s.padded = s.log(disk.Own).padding(s.space.block, s.space.segmentFor(disk.Own)), true
	}
	return s.space.room()
}

// Commit implements [disk.Disk]. It panics if the log has a write in flight, which is a bug in the caller.
func (s *Store) Commit(name string, w disk.Write) {
	if s.inFlight[name] != nil {
		panic("store: a write is already in flight")
	}
	r, before, seat := &result{added: w.Append}, s.log(name), &seat{busy: len(s.inFlight) > 0}
	if s.inFlight[name] = r; w.Replace != nil {
		s.recent = recent{}
	}
	s.writing.Add(1)
	s.rounds.expect(seat)
	s.writer.start(func() {
		began := time.Now()
		r.log, r.dead, r.err = s.write(before, w, seat)
		r.took = time.Since(began)
		r.grown = r.log.blocks(s.space.block) - before.blocks(s.space.block)
		s.writing.Done()
		if name == disk.Own {
			s.herald.telling.Wait()
		}
		s.events.Finished(name)
		s.rounds.pass(seat)
	})
}

// Settle returns the result of the log's write that has finished. If that is nil, reads see the write from now on.
func (s *Store) Settle(name string) error {
	r := s.inFlight[name]
	delete(s.inFlight, name)
	if errors.Is(r.err, errInDoubt) {
		s.unsettled = append(s.unsettled, r)
	}
	s.stats.Err, s.stats.Took = explain(r.err), s.stats.Took+r.took
	if r.err == nil {
		s.stats.Commits++
		s.cursor.close()
		if r.dead = s.unread.spare(r.dead); r.log.empty() {
			r.dead = append(r.dead, s.unread.of(name)...)
		}
		s.space.settle(r.grown, r.dead)
		s.logs[name] = r.log
		if name == disk.Own {
			s.recent.add(r.log.next, r.added)
			s.padded = false
		}
	} else {
		s.stats.Failures++
		s.space.refused(r.err)
		if l := s.log(name); lost(r.err) && l.hasTail() {
			s.logs[name] = l.closeTail() // its end may be on a bad sector
		}
	}
	if s.log(name).empty() {
		s.heads.release(name)
	}
	return s.stats.Err
}

// Close waits for the writes in flight.
func (s *Store) Close() error {
	s.unwatch()
	s.watching.Wait()
	s.writer.dismiss()
	s.writing.Wait()
	s.herald.dismiss()
	s.space.tidying.Wait()
	s.cursor.close()
	return nil
}

func (s *Store) log(name string) log {
	if l, ok := s.logs[name]; ok {
		return l
	}
	return emptyLog(name, 0)
}

// errInDoubt marks a failure after which nobody can say what the files hold. It breaks the store, so the node starts
// again as it would after a crash.
var errInDoubt = errors.New("the store must be opened again")

// errNotUndone is for an append that may be on the disk, whether or not the files show it.
var errNotUndone = fmt.Errorf("%w", errInDoubt)

func inDoubt(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %v", errInDoubt, err)
}

func (s *Store) fail(err error) {
	if !s.broken.Swap(true) {
		s.events.Broken(explain(err))
	}
}
