package store

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"harborline.example/voltmesh/internal/disk"
)

// An opening moves what the shared files have into the segments. A read error may pass, so it gives up nothing that either
// lacks: the records count as unread, and an opening that can read both finds them. See reread.go.

// readShared takes a file that the survey has found, if it is a shared one. What that has lost shows in the logs.
func (v *survey) readShared(name string) error {
	if !strings.HasPrefix(name, sharedPrefix) {
		return nil
	}
	err := v.files.eachRecord(name, &v.scanner, func(_ label, record []byte) {
		if e, ok := decodeEntry(record); ok {
			v.files.arrears.add(e.segment, e.patch)
		}
	})
	if v.noteUnread(v.files.path(name), err); lost(err) {
		// It may one day give a segment bytes that this opening did not see. So none is continued.
		v.unreadShared, v.resume = append(v.unreadShared, name), false
		return nil
	}
	v.shared = append(v.shared, name)
	return err
}

// syncedShared returns the files with only those arrears that are surely on the disk. See onDisk.
func (v *survey) syncedShared() files {
	proof := &survey{files: v.files}
	proof.files.arrears = newArrears()
	for _, name := range v.shared {
		if v.files.syncAndForget(name) == nil {
			proof.readShared(name) // an error only ends the proof
		}
	}
	return proof.files
}

// emptyShared removes the shared files, once all that was in them is elsewhere. The caller syncs the folder.
func (v *survey) emptyShared() error {
	f := v.files
	var left [][]byte
	for _, segment := range f.arrears.names() {
		if err := v.orMove(segment, func() error { return f.catchUp(segment) }); err != nil {
			return err
		}
		_, patches := f.arrears.find(segment)
		for _, p := range patches {
			left = append(left, entry{segment: segment, patch: p}.encode())
		}
	}
	if err := v.carryOver(left); err != nil {
		return err
	}
	for _, name := range v.shared {
		if err := f.remove(f.path(name)); err != nil {
			return err
		}
	}
	if !v.awaited.ofFriends() {
		for _, name := range v.unreadShared {
			f.remove(f.path(name))
		}
	}
	return nil
}

// carryOver gives the entries of segments that cannot be read a shared file of their own. The others must not outlast the opening.
func (v *survey) carryOver(entries [][]byte) error {
	if entries == nil || v.carried {
		return nil
	}
	name := newSharedName()
	file, err := v.files.open(v.files.path(name), os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err = (segment{name: name}).append(file, false, 1, entries); err == nil {
		err = errors.Join(file.Sync(), v.files.syncDir(v.files.dir))
	}
	if v.carried = err == nil; err != nil {
		v.files.remove(file.Name())
	}
	return err
}

// orMove runs a write that pays a segment's arrears. If its file takes none, they go into a copy. If that cannot be read
// either, they are postponed.
func (v *survey) orMove(segment string, write func() error) error {
	f, err := v.files, write()
	if _, patches := f.arrears.find(segment); !lost(err) || len(patches) == 0 {
		return err
	}
	switch image, err := f.readAll(segment); {
	case errors.Is(err, fs.ErrNotExist):
		f.arrears.forgive(segment)
	case lost(err) && !v.readWhole(segment):
		f.arrears.postpone(segment)
	case err != nil:
		return err
	default:
		if err := f.writePurged(image, os.O_CREATE|os.O_TRUNC); err != nil {
			return err
		}
		if err := f.succeed(segment); err != nil {
			return err
		}
	}
	return write()
}

// readWhole reports whether a log has a segment, and the survey had no error from it.
func (v *survey) readWhole(name string) bool {
	log, _, _, _ := parseSegmentName(name)
	return slices.ContainsFunc(v.logs[log].allSegments(), func(seg segment) bool { return seg.name == name && !seg.gone && !seg.unreadable })
}

// ofFriends reports whether a shared file could have any of the records.
func (u unreadRecords) ofFriends() bool { return len(u) > len(u.of(disk.Own)) }

// sharedHealed reports whether a shared file that the opening could not read can be read by now.
func (s *Store) sharedHealed() bool {
	return slices.ContainsFunc(s.unreadShared, func(name string) bool {
		return s.files.eachRecord(name, new(scanner), func(label, []byte) {}) == nil
	})
}
