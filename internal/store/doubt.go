package store

import (
	"errors"

	"harborline.example/voltmesh/internal/disk"
)

// withhold is for a store that could not be secured. It hides the last write of each log unless that is known to be on
// the disk, since a process that was killed, or whose sync failed, may have left it only in the page cache.
//
// What it hides may be on the disk all the same, so nothing is written in its place. The first write that finds the
// disk mended breaks the store instead, and the next opening takes what is there.
func (s *Store) withhold(v *survey) {
	var doubtful []end
	for _, end := range v.ends {
		l := s.logs[end.log]
		// The header stops saying that the node has never run once its first write is synced.
		firstEver := end.log == disk.Own && end.synced == 1 && s.origin.Suspect == ""
		if end.synced >= l.next || firstEver && v.header.cause == trusted {
			continue
		}
		if next := v.onDisk(end); next < l.next {
			l.next = next
			s.logs[end.log], doubtful = l, append(doubtful, end)
			s.ownInDoubt = s.ownInDoubt || end.log == disk.Own
			s.origin.New = s.origin.New || firstEver && l.empty()
		}
	}
	if len(doubtful) == 0 {
		return
	}
	s.secure = func() error {
		if err := v.samePlace(); err != nil {
			return err
		}
		for _, end := range doubtful {
			if err := v.secureEnd(end); err != nil {
				return err
			}
		}
		return inDoubt(errors.New("the disk can be written again"))
	}
}

// OwnInDoubt reports whether the own log has records that reads do not show, and that a later opening may.
func (s *Store) OwnInDoubt() bool { return s.ownInDoubt }

// onDisk returns the index below which a log's records are on the disk, and needs no write. A disk that is only full or
// mounted read-only can still sync, but a file system that has given up cannot. Pages that failed earlier do not fail
// again, so the records are then read from the disk itself.
func (v *survey) onDisk(end end) (next uint64) {
	next = end.synced
	file, err := v.files.openToRead(v.files.path(end.name))
	if err != nil {
		return next
	}
	err = errors.Join(file.Sync(), v.files.syncDir(v.files.dir), dropCache(file.File))
	if file.Close(); err == nil {
		v.scan(&end.segment, func(r label, _ int64) { // an error only ends the proof
			if r.index == next {
				next++
			}
		})
	}
	return next
}
