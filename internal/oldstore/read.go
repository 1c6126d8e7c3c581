package store

import (
	"bytes"
	"iter"
	"strings"

	bolt "go.etcd.io/bbolt"

	disk "harborline.example/voltmesh/internal/olddisk"
)

// A scan reads ahead in runs that double up to these bounds, so it never reads much more than its user takes.
const (
	maxRun      = 256
	maxRunBytes = 256 << 10
)

// Get implements [disk.Disk].
func (s *Store) Get(key string) (value []byte) {
	s.view(func(cursor *bolt.Cursor, undo overlay) {
		if undo = undo.from(key); len(undo) > 0 && undo[0].Key == key {
			value = undo[0].Value
		} else if cursor != nil {
			if found, record := cursor.Seek([]byte(key)); found != nil && string(found) == key {
				value = s.value(found, record)
			}
		}
	})
	return value
}

// Scan implements [disk.Disk]. It holds no place in the file while it yields, so the loop's body may use the store freely.
func (s *Store) Scan(prefix, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for next, size := max(prefix, from), 1; ; size = min(2*size, maxRun) {
			run, more := s.run(prefix, next, size)
			for _, record := range run {
				if record.Value != nil && !yield(record.Key, record.Value) {
					return
				}
			}
			if !more {
				return
			}
			next = run[len(run)-1].Key + "\x00"
		}
	}
}

// run merges the next keys of the file and of the overlay. Those that are absent have a nil value.
func (s *Store) run(prefix, from string, size int) (run []disk.Change, more bool) {
	s.view(func(cursor *bolt.Cursor, undo overlay) {
		var key, record []byte
		if cursor != nil {
			key, record = cursor.Seek([]byte(from))
		}
		undo = undo.from(from)
		for total := 0; key != nil || len(undo) > 0; {
			next := disk.Change{Key: string(key)}
			overlaid := len(undo) > 0 && (key == nil || undo[0].Key <= next.Key)
			if overlaid {
				next, undo = undo[0], undo[1:]
			}
			if !strings.HasPrefix(next.Key, prefix) {
				return
			}
			if more = len(run) == size || total > maxRunBytes; more {
				return
			}
			if !overlaid {
				next.Value = s.value(key, record)
			}
			run, total = append(run, next), total+len(next.Value)
			if string(key) == next.Key {
				key, record = cursor.Next()
			}
		}
	})
	return run, more
}

// A reading is a read transaction. Its cursor is nil until there is one.
type reading struct {
	tx     *bolt.Tx
	cursor *bolt.Cursor
}

func (r *reading) end() {
	if r.tx != nil {
		r.tx.Rollback()
	}
	*r = reading{}
}

// Together lets the reads that f makes share one transaction, which halves their cost. A commit that grows the file
// waits for f, so f must not wait for a commit.
func (s *Store) Together(f func()) {
	s.together = true
	defer func() {
		s.together = false
		s.reading.end()
	}()
	f()
}

// view shows read a cursor on the file, which is nil if there is no file yet, and the overlay that goes with it.
func (s *Store) view(read func(*bolt.Cursor, overlay)) {
	s.guard(func() (err error) {
		r := &s.reading
		if !s.together {
			defer r.end()
		}
		if db := s.db.Load(); db != nil && r.cursor == nil {
			r.end()
			if r.tx, err = db.Begin(false); err != nil {
				return s.fail(err)
			}
			bucket := r.tx.Bucket(bucketName)
			if bucket == nil {
				return s.fail(errChecksum)
			}
			r.cursor = bucket.Cursor()
		}
		// A commit publishes its overlay first, so one that this transaction sees is in the overlay loaded after it.
		read(r.cursor, *s.undo.Load())
		return nil
	})
}

// value copies a record's value out of the memory map.
func (s *Store) value(key, record []byte) []byte {
	value := unseal(key, record)
	if value == nil {
		s.fail(errChecksum)
	}
	return bytes.Clone(value)
}
