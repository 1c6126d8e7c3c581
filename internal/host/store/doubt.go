package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
)

// doubts are about the ends of the logs.
type doubts struct {
	withheld  map[string][][]byte // by log; see withhold
	mended    atomic.Bool         // those have been synced since
	gaveUp    bool                // the file system has, so it may hide a write that an earlier process took back
	unsettled []*result           // the writes that ended in doubt
}

// withhold is for a store that could not be secured. It hides the last write of each log unless that is known to be on
// the disk, since a process that was killed, or whose sync failed, may have left it only in the page cache. A write that
// was taken back with no sync is withheld too, although the files no longer show it.
//
// What it hides may be on the disk all the same, so nothing is written in its place. The first write that finds the
// disk mended breaks the store instead, and the next opening takes what is there.
func (s *Store) withhold(v *survey, before Confirmed) {
	if before.stamp != s.heads.header.stamp {
		before = Confirmed{}
	}
	s.withheld, s.gaveUp = map[string][][]byte{}, !v.cold && folder.GaveUp(s.files.dir)
	for _, end := range v.ends {
		l := s.logs[end.log]
		// The header stops saying that the node has never run once its first write is synced.
		firstEver := end.log == disk.Own && end.synced == 1 && s.origin.Suspect == ""
		if end.synced = max(end.synced, before.next[end.log]); v.cold || end.synced >= l.next || firstEver && v.header.cause == trusted {
			continue
		}
		records, next := s.unproven(end, l.next), end.synced // the page cache is about to forget them
		if _, failed := before.failed[end.log]; !failed && !s.gaveUp {
			next = v.onDisk(end)
		}
		if next < l.next {
			l.next = next
			s.logs[end.log], s.withheld[end.log] = l, records[min(uint64(len(records)), next-end.synced):]
			s.origin.New = s.origin.New || firstEver && l.empty()
		}
	}
	for name, records := range before.failed {
		if shown := s.log(name).next - min(s.log(name).next, before.next[name]); shown < uint64(len(records)) {
			s.withheld[name] = records[shown:]
		}
	}
	if len(s.withheld) > 0 {
		s.secure = func() error { return s.mend(v) }
	}
}

// mend always fails. It breaks the store once all that is withheld is surely on the disk, or surely not.
func (s *Store) mend(v *survey) error {
	if err := v.samePlace(); err != nil {
		return err
	}
	for _, end := range v.ends {
		if end.unproven = true; s.Withholds(end.log) {
			if err := v.secureEnd(end); err != nil {
				return err
			}
		}
	}
	if err := v.emptyShared(); err != nil {
		return err
	}
	if err := s.files.syncDir(s.files.dir); err != nil {
		return err
	} else if folder.GaveUp(s.files.dir) {
		return syscall.EROFS
	}
	s.mended.Store(true)
	return inDoubt(errors.New("the disk can be written again"))
}

// unproven returns a log's records from the first that is not known to be synced, or nil.
func (s *Store) unproven(end end, next uint64) (records [][]byte) {
	var c cursor
	defer c.close()
	for index := end.synced; index < next; index++ {
		record, err := c.read(s.files, end.segment, index)
		if err != nil {
			return nil
		}
		records = append(records, record)
	}
	return records
}

// OwnInDoubt reports whether the own log may have records that reads do not show, and that a later opening may.
func (s *Store) OwnInDoubt() bool { return s.Withholds(disk.Own) || s.gaveUp }

// Withholds implements [disk.Disk].
func (s *Store) Withholds(log string) bool {
	_, some := s.withheld[log]
	return some
}

// Withheld implements [disk.Disk].
func (s *Store) Withheld(log string) [][]byte { return s.withheld[log] }

// Confirmed is what an opening of a store has seen of its syncs, which no later opening can learn from a failed disk.
type Confirmed struct {
	stamp  uint64
	next   map[string]uint64   // each log is synced up to here
	failed map[string][][]byte // the records after that, which may be on the disk or not
}

// Confirmed is for a store that is closed.
func (s *Store) Confirmed() Confirmed {
	c := Confirmed{s.heads.header.stamp, map[string]uint64{}, map[string][][]byte{}}
	for name, l := range s.logs {
		c.next[name] = l.next
	}
	if !s.mended.Load() {
		maps.Copy(c.failed, s.withheld)
	}
	for _, r := range slices.AppendSeq(slices.Clone(s.unsettled), maps.Values(s.inFlight)) {
		if name := r.log.name; errors.Is(r.err, errNotUndone) {
			c.next[name], c.failed[name] = r.log.next, r.added
		} else if len(r.added) > 0 && (r.err == nil || errors.Is(r.err, errInDoubt)) {
			c.next[name] = max(c.next[name], r.log.next)
		}
	}
	return c
}

// CheckWithheld fails if a write that is withheld may have been confirmed, as after a power cut that kept its head from
// the disk. Only what this process has seen of the opening before can rule that out. Nothing may be answered from such a store.
func (s *Store) CheckWithheld(before Confirmed) error {
	for name := range s.withheld {
		if before.stamp != s.heads.header.stamp || before.next[name] > s.logs[name].next {
			return explain(fmt.Errorf("its last write may not be on the disk, which cannot be synced: %w", syscall.EROFS))
		}
	}
	return nil
}

// onDisk returns the index below which a log's records are on the disk, and needs no write. A disk that is only full or
// mounted read-only can still sync, but a file system that has given up cannot. Pages that failed earlier do not fail
// again, so the records are then read from the disk itself.
func (v *survey) onDisk(end end) (next uint64) {
	next = end.synced
	if v.files.syncAndForget(end.name) == nil {
		proof := &survey{files: v.syncedShared()}
		proof.scan(&end.segment, func(r label, _ int64) { // an error only ends the proof
			if r.index == next {
				next++
			}
		})
	}
	return next
}

// syncAndForget syncs a file and its name, and has the next reads of it come from the disk.
func (f files) syncAndForget(name string) error {
	file, err := f.openToRead(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return errors.Join(file.Sync(), f.syncDir(f.dir), dropCache(file.File))
}
