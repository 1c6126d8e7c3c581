package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/disk"
)

// No wait proves a sector dead. So a segment with records that could not be read is never removed, and is tried again for as long
// as it has some. An opening that can read them appends them to their log, whose owner takes them as records that have turned up late.

// unreadFile names an empty file for each stretch of those records, by its indexes and its segment.
const unreadFile = "unread+%d+%d+%s"

// The pauses between two tries grow, as a dead sector can stall a disk.
const firstLook, lastLook = 2 * time.Second, 10 * time.Minute

// unreadRecords are by their segments' names.
type unreadRecords map[string][]hole

func unreadName(segment string, h hole) string {
	return fmt.Sprintf(unreadFile, h.first, h.next, segment)
}

func (u unreadRecords) add(segment string, h hole) {
	if h.first < h.next && !slices.Contains(u[segment], h) {
		u[segment] = append(u[segment], h)
	}
}

// addFile ignores any other file.
func (u unreadRecords) addFile(name string) {
	if parts := strings.Split(name, "+"); len(parts) == 4 {
		first, _ := strconv.ParseUint(parts[1], 10, 64)
		next, _ := strconv.ParseUint(parts[2], 10, 64)
		if h := (hole{first, next}); name == unreadName(parts[3], h) {
			u.add(parts[3], h)
		}
	}
}

// addLog takes a log that has just been checked, and whether a shared file that may have its records could not be read.
func (u unreadRecords) addLog(l log, shared bool) {
	all := l.allSegments()
	for i, seg := range all {
		for _, h := range l.holes {
			if h.first = max(h.first, seg.first); i+1 < len(all) {
				h.next = min(h.next, all[i+1].first)
			} else if h.next == l.next { // the head may lag
				h.next = 1 << 63
			}
			if seg.gone || seg.unreadable || shared {
				u.add(seg.name, h)
			}
		}
	}
}

func (u unreadRecords) has(segment string, index uint64) bool {
	return slices.ContainsFunc(u[segment], func(h hole) bool { return h.first <= index && index < h.next })
}

// spare returns the dead segments that may be removed.
func (u unreadRecords) spare(dead []segment) []segment {
	return slices.DeleteFunc(slices.Clone(dead), func(seg segment) bool { return u[seg.name] != nil })
}

// of returns those segments of a log.
func (u unreadRecords) of(log string) (segments []segment) {
	for name := range u {
		if strings.HasPrefix(name, log+".") {
			segments = append(segments, segment{name: name})
		}
	}
	return segments
}

// note makes the files. The caller syncs their names. With no inode left, each is a further name of another empty file.
func (u unreadRecords) note(f files) (err error) {
	for segment, holes := range u {
		for _, h := range holes {
			path := f.path(unreadName(segment, h))
			failure := f.touch(path)
			if !full(failure) || f.link(filepath.Join(filepath.Dir(f.dir), FormatFile), path) != nil {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// saveUnread makes the notes that have found no room so far.
func (s *Store) saveUnread() error {
	if err := s.unread.note(s.files); err != nil {
		return err
	}
	return s.files.syncDir(s.files.dir)
}

// mayDrop is false while only its head would keep the next opening from removing a log's unread records.
func (s *Store) mayDrop(log string) bool { return s.unread.of(log) == nil || s.noteUnread() == nil }

// reread returns those of a segment's unread records that can be read now, and the ones that are left.
func (s *Store) reread(name string) (records [][]byte, left unreadRecords) {
	left = unreadRecords{name: s.unread[name]}
	err := s.files.eachRecord(name, new(scanner), func(l label, record []byte) {
		if left.has(name, l.index) {
			holes := left[name]
			records, left = append(records, record), unreadRecords{}
			for _, h := range holes {
				left.add(name, hole{h.first, min(h.next, l.index)})
				left.add(name, hole{max(h.first, l.index+1), h.next})
			}
		}
	})
	if err == nil && (s.unreadShared == nil || strings.HasPrefix(name, disk.Own+".")) {
		return records, nil
	}
	return records, left
}

// hasRoomFor leaves the reserve alone.
func (s *Store) hasRoomFor(records [][]byte) bool {
	need, _ := check(disk.Own, disk.Write{Append: records})
	return need <= s.space.available() && writable(s.files.dir)
}

// recoverUnread is for an opening that has been secured. A crash in it only has some records appended twice.
func (s *Store) recoverUnread(dead []segment) error {
	for _, name := range slices.Sorted(maps.Keys(s.unread)) {
		var records [][]byte
		var left unreadRecords
		log, generation, _, _ := parseSegmentName(name)
		if l := s.log(log); !l.empty() && l.generation == generation && exists(s.files.path(name)) {
			records, left = s.reread(name)
		}
		if !s.hasRoomFor(records) {
			continue
		}
		if err := s.appendLate(log, records); err != nil {
			return err
		}
		if err := errors.Join(left.note(s.files), s.files.syncDir(s.files.dir)); err != nil {
			return err
		}
		for _, h := range s.unread[name] {
			if !slices.Contains(left[name], h) {
				s.files.remove(s.files.path(unreadName(name, h)))
			}
		}
		if s.unread[name] = left[name]; left[name] == nil {
			delete(s.unread, name)
			if i := slices.IndexFunc(dead, func(seg segment) bool { return seg.name == name }); i >= 0 {
				s.space.discard(dead[i : i+1])
			}
		}
	}
	return nil
}

// appendLate ends no suspicion, unlike a write.
func (s *Store) appendLate(name string, found [][]byte) error {
	var records [][]byte
	for _, record := range found {
		if s.events.Late != nil {
			record = s.events.Late(name, record)
		}
		if record != nil {
			records = append(records, record)
		}
	}
	before := s.log(name)
	after, err := s.append(before, records)
	if err != nil || records == nil {
		return err
	}
	s.logs[name] = after
	s.space.settle(after.blocks(s.space.block)-before.blocks(s.space.block), nil)
	return s.heads.put(after.head(), true)
}

// watchUnread breaks the store once an opening would find more.
func (s *Store) watchUnread(ctx context.Context, pause time.Duration) {
	for ; ; pause = min(pause+pause/8, lastLook) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if s.unread.ofFriends() && s.sharedHealed() && writable(s.files.dir) {
			s.fail(inDoubt(errors.New("a file with friends' copies can be read again")))
			return
		}
		for name := range s.unread {
			if records, _ := s.reread(name); records != nil && s.hasRoomFor(records) {
				s.fail(inDoubt(fmt.Errorf("%s can be read again", name)))
				return
			}
		}
	}
}

// blankRead overwrites the other records of a dropped segment that is kept for its unread ones. No copy can take its place.
func (s *Store) blankRead(seg segment) {
	file, err := s.files.open(s.files.path(seg.name), 0)
	if err != nil {
		return
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return
	}
	image := make([]byte, info.Size())
	for at := 0; at < len(image); at += blockSize {
		patient{file, new(bool)}.ReadAt(image[at:min(at+blockSize, len(image))], int64(at))
	}
	before := bytes.Clone(image)
	if !seg.replaceIn(image, func(index uint64) bool { return !s.unread.has(seg.name, index) }, nil) {
		return
	}
	for at := 0; at < len(image); at += sectorSize {
		if end := min(at+sectorSize, len(image)); !bytes.Equal(image[at:end], before[at:end]) {
			file.WriteAt(image[at:end], int64(at))
		}
	}
	file.Sync()
}
