package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/wire"
)

// No portable call syncs several files at once. So friends' appends that find the disk busy put their bytes into one shared
// file, and their segments get them later. The node's own log never does: its texts are not sealed, and must be erasable.
// journal/one-commit-for-all.md has the figures.
//
// A shared file has a segment's format. What an entry says stays true until the next opening, which removes those files
// before any write, or continues none of their segments. So entries may be applied in any order, and more than once.

// sharedPrefix is followed by a random number, so that no block of an earlier file passes for a part of this one.
const sharedPrefix = "shared-"

func newSharedName() string { return fmt.Sprintf("%s%016x", sharedPrefix, rand.Uint64()) }

// An entry is a record of a shared file.
type entry struct {
	segment string
	patch
	before []byte // the segment's bytes since the start of that sector, which stay in memory
}

func (e entry) encode() []byte {
	return append(wire.AppendBytes(binary.AppendUvarint(nil, uint64(e.at)), e.segment), e.bytes...)
}

func decodeEntry(record []byte) (e entry, ok bool) {
	r := wire.NewReader(record)
	e.at, e.segment = int64(r.Uvarint()), string(r.Bytes(slotSize))
	e.bytes = r.Rest()
	log, _, _, ok := parseSegmentName(e.segment)
	return e, ok && log != disk.Own && r.Err() == nil && 0 <= e.at && e.at < 1<<62
}

// WriteAt collects an append.
func (e *entry) WriteAt(b []byte, _ int64) (int, error) {
	e.bytes = append(e.bytes, b...)
	return len(b), nil
}

type shared struct {
	mu      sync.Mutex // held while the file is written
	log     log        // its tail is the file, if there is one
	closing bool       // retireShared is on its way

	retiring sync.Mutex
	retired  []string // the files that are yet to be removed
}

var errNotShared = errors.New("the append needs a sync of its own")

// share is append for a friend's write on a busy disk. Its segment must have the room already, so that it can always
// take the bytes later. Any error but errNotUndone has left nothing, and the caller then appends as usual.
func (s *Store) share(seat *seat, l log, records [][]byte) (log, error) {
	if !l.hasTail() || fitting(records, disk.MaxShared) < len(records) || !s.space.ample() || s.taken(l, records) < len(records) {
		return l, errNotShared
	}
	file, err := s.files.open(s.files.path(l.tail.name), 0)
	if err != nil {
		return l, err
	}
	info, err := file.Stat()
	file.Close()
	seat.entry = entry{segment: l.tail.name, patch: patch{at: l.tail.size}, before: l.tail.partial}
	tail, _ := l.tail.append(&seat.entry, false, l.next, records)
	if err != nil || tail.size > info.Size() {
		return l, errNotShared
	}
	if err := s.rounds.wait(disk.Records, seat); err != nil {
		return l, err
	}
	l.tail, l.next = tail, l.next+uint64(len(records))
	return l, nil
}

// syncShared puts the seats' entries into the shared file, with one write and one sync.
func (s *Store) syncShared(seats []*seat) error {
	f, limit := &s.shared, s.space.segment
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.log.tail.size >= 2*limit { // the last one's retirement hangs
		return errNotShared
	}
	if !f.log.hasTail() {
		name := newSharedName()
		created, err := s.files.open(s.files.path(name), os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		created.Close()
		f.log = log{next: 1, tail: segment{name: name, first: 1}}
	}
	var records [][]byte
	for _, seat := range seats {
		records = append(records, seat.entry.encode())
	}
	after := f.log
	err := s.extend(&after, records)
	if err == nil {
		f.log, f.log.next = after, after.next+uint64(len(records))
		for _, seat := range seats {
			e := seat.entry
			s.files.arrears.add(e.segment, patch{e.at - int64(len(e.before)), slices.Concat(e.before, e.bytes)})
		}
	} else if cause := s.undo(f.log, after); cause != nil {
		return fmt.Errorf("%w: %v", errNotUndone, errors.Join(err, cause))
	}
	if (err != nil || f.log.tail.size >= limit) && !f.closing {
		f.closing = true
		s.space.tidying.Go(func() { s.retireShared() })
	}
	return err
}

// retireShared gives all segments their arrears, and removes the shared file. Writes meanwhile begin another.
func (s *Store) retireShared() (err error) {
	f := &s.shared
	f.retiring.Lock()
	defer f.retiring.Unlock()
	f.mu.Lock()
	if f.log.hasTail() {
		f.retired = append(f.retired, f.log.tail.name)
	}
	f.log, f.closing = log{}, false
	f.mu.Unlock()
	if len(f.retired) == 0 || s.broken.Load() || s.replaced() {
		return nil
	}
	for _, segment := range s.files.arrears.names() {
		err = errors.Join(err, s.files.catchUp(segment))
	}
	if err == nil {
		f.retired = slices.DeleteFunc(f.retired, func(name string) bool {
			failure := s.files.remove(s.files.path(name))
			err = errors.Join(err, failure)
			return failure == nil
		})
	} else if !full(err) && !outOfDescriptors(err) { // those pass, and the next file's end tries again
		s.fail(inDoubt(err))
	}
	return err
}
