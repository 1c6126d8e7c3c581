// Package store keeps a node's records in one bbolt file, as a [disk.Disk].
//
// A batch is in the file before the node hears that it is. So a commit first publishes the values that it is about to
// replace, and reads prefer those until the success is settled.
//
// A failure that the node hears of has left nothing in the file. If only the last sync fails, nobody can say whether
// the batch will outlive a power cut. That breaks the store, so the node starts again as it would after a crash.
package store

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"

	disk "harborline.example/voltmesh/internal/olddisk"
)

// Events tell the driver what happens in the background.
type Events struct {
	// Finished is called on the commit's goroutine when a commit has ended. The driver then calls Settle.
	Finished func()
	// Broken is called once, on any goroutine and perhaps from within a read, if the store has to be opened again:
	// damage has shown, a commit is in doubt, or a read-only disk can be written. No commit succeeds from then on,
	// and the one in flight may or may not be in the file.
	Broken func(error)
}

// Stats count the commits since the store was opened.
type Stats struct {
	Commits, Failures uint64
	Err               error // why the latest write failed, or nil if it did not
}

// A Store's methods are for one goroutine at a time. Only commits run beside them.
type Store struct {
	path   string
	events Events
	damage string
	stats  Stats
	commit func(*bolt.Tx) error // tests make it fail

	reading  reading
	together bool

	db      atomic.Pointer[bolt.DB] // nil until there is room for the file
	undo    atomic.Pointer[overlay] // where the settled state may differ from the file
	broken  atomic.Bool
	writing sync.WaitGroup
	result  error
	secured bool // what Open read will outlive a power cut
}

var errChecksum = errors.New("a record fails its checksum")

// Damage describes what Open found damaged, or is empty.
func (s *Store) Damage() string { return s.damage }

// Stats counts the settled commits.
func (s *Store) Stats() Stats { return s.stats }

// Commit implements [disk.Disk].
func (s *Store) Commit(changes []disk.Change) {
	s.writing.Add(1)
	go func() {
		s.result = s.guard(func() error { return explainWrite(s.write(changes)) })
		s.writing.Done()
		s.events.Finished()
	}()
}

// Settle returns the result of the commit that has finished. If that is nil, reads see the batch from now on.
func (s *Store) Settle() error {
	if s.stats.Err = s.result; s.result != nil {
		s.stats.Failures++
		return s.result
	}
	s.stats.Commits++
	s.reading.end()
	s.undo.Store(new(overlay))
	return nil
}

// Close waits for a commit in flight, and closes the file.
func (s *Store) Close() error {
	s.writing.Wait()
	if db := s.db.Load(); db != nil {
		return db.Close()
	}
	return nil
}

func (s *Store) write(changes []disk.Change) error {
	if s.broken.Load() {
		return errors.New("the store is damaged")
	}
	settled := s.undo.Load()
	if err := s.prepare(settled.visit); err != nil {
		return err
	}
	db := s.db.Load()
	tx, err := db.Begin(true)
	if err != nil {
		return s.fail(err)
	}
	defer tx.Rollback()
	before := make(overlay, 0, len(changes))
	err = apply(tx.Bucket(bucketName), changes, false, func(key string, record []byte) {
		old := disk.Change{Key: key}
		if record != nil {
			old.Value = s.value([]byte(key), record)
		}
		before = append(before, old)
	})
	if s.broken.Load() {
		return errChecksum
	}
	if err != nil {
		return err
	}
	undo, id := settled.with(before), tx.ID()
	s.undo.Store(&undo)
	if err = s.commit(tx); err == nil {
		return nil
	}
	var inFile bool
	if cause := db.View(func(latest *bolt.Tx) error { inFile = latest.ID() >= id; return nil }); cause != nil {
		return s.fail(errors.Join(err, cause))
	}
	if inFile {
		return s.fail(fmt.Errorf("the last sync of a commit failed: %w", err))
	}
	s.undo.Store(settled)
	return err
}

// prepare does what the disk did not let Open do.
func (s *Store) prepare(held source) error {
	db := s.db.Load()
	if db == nil {
		return s.create(held)
	}
	if !s.secured {
		if err := s.secure(); err != nil {
			return err
		}
	}
	if db.IsReadOnly() {
		return s.fail(errors.New("the disk is no longer read-only"))
	}
	return nil
}

// apply makes the changes and keeps the tally. It shows replaced each key's old record, or nil.
func apply(bucket *bolt.Bucket, changes []disk.Change, salvaged bool, replaced func(key string, record []byte)) (err error) {
	sum := tally(bucket.Sequence()) &^ salvagedMark
	for _, change := range changes {
		key := []byte(change.Key)
		old := bucket.Get(key)
		if replaced(change.Key, old); old != nil {
			sum -= tallyOf(old)
		}
		if change.Value == nil {
			err = bucket.Delete(key)
		} else {
			record := seal(key, change.Value)
			sum += tallyOf(record)
			err = bucket.Put(key, record)
		}
		if err != nil {
			return err
		}
	}
	if salvaged {
		sum |= salvagedMark
	}
	return bucket.SetSequence(uint64(sum))
}

// guard turns a panic in bbolt, or a fault in its memory map, into damage.
func (s *Store) guard(access func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = s.fail(fmt.Errorf("a page cannot be read: %v", cause))
		}
	}()
	return access()
}

func (s *Store) fail(err error) error {
	if !s.broken.Swap(true) {
		s.events.Broken(err)
	}
	return err
}

// An overlay holds values in the order of their keys, each key once. A nil value is a key that is absent.
// It never changes once it is published.
type overlay []disk.Change

func compareKey(c disk.Change, key string) int { return strings.Compare(c.Key, key) }

// with returns the union. Where a key repeats, the first value stays.
func (o overlay) with(more overlay) overlay {
	union := slices.Concat(o, more)
	slices.SortStableFunc(union, func(a, b disk.Change) int { return compareKey(a, b.Key) })
	return slices.CompactFunc(union, func(a, b disk.Change) bool { return a.Key == b.Key })
}

// from returns the part that is not below key.
func (o overlay) from(key string) overlay {
	i, _ := slices.BinarySearchFunc(o, key, compareKey)
	return o[i:]
}

func (o overlay) visit(visit func(key, value []byte)) {
	for _, c := range o {
		if c.Value != nil {
			visit([]byte(c.Key), c.Value)
		}
	}
}
