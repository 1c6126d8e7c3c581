package store

import (
	"fmt"
	"hash/crc64"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/host/folder"
)

// StoppedFile lies in the node's folder from an orderly stop until the next start, and says how far each log had come.
// A copy of the store that has come as far is the latest. The file names its own inode, so one that is put back does not count.
const StoppedFile = "data.stopped"

// stopRoomFile becomes that file. It lies there while the node runs, so that a disk that fills up has room for it.
const stopRoomFile = "data.running"

// PrepareStop sets room aside for NoteStop.
func (s *Store) PrepareStop() {
	s.writeStopRoom(func(string) slot { return slot{} })
}

func (s *Store) writeStopRoom(content func(path string) slot) (path string, err error) {
	path = filepath.Join(filepath.Dir(s.heads.mark), stopRoomFile)
	file, err := s.files.open(path, os.O_CREATE)
	if err != nil {
		return path, err
	}
	defer file.Close()
	return path, writeAndSync(file, content(path).encode())
}

func stoppedSlot(path string, stamp uint64, logs map[string]log) slot {
	sum := crc64.New(crc64.MakeTable(crc64.ECMA))
	for _, name := range slices.Sorted(maps.Keys(logs)) {
		if h := logs[name].head(); !logs[name].empty() {
			h.first = 0 // a drop may come back
			sum.Write(h.encode()[:slotSize-4])
		}
	}
	id := identify(path)
	return slot{numbers: [4]uint64{id.inode, id.born, stamp, sum.Sum64()}}
}

// NoteStop writes that file. It is only a help, and comes after the last write.
func (s *Store) NoteStop() {
	s.writing.Wait()
	if s.broken.Load() || s.heads.provisional.Load() || s.heads.header.cause != trusted || s.place.Load() == nil || s.replaced() {
		return
	}
	room, err := s.writeStopRoom(func(path string) slot { return stoppedSlot(path, s.heads.header.stamp, s.logs) })
	if dir := filepath.Dir(room); err == nil && s.files.rename(room, filepath.Join(dir, StoppedFile)) == nil {
		folder.SyncDir(dir)
	}
}

// whole reports whether the store has all that the node had when it was last stopped, and has not run since.
func (v *survey) whole() bool {
	if !hasSign(v.node, StoppedFile) || v.damage != "" || v.header.cause != trusted {
		return false
	}
	path := filepath.Join(v.node, StoppedFile)
	text, _ := v.files.readHeads(path)
	noted, ok := decodeSlot(text, 0)
	return ok && identify(path).born != 0 && noted == stoppedSlot(path, v.header.stamp, v.logs)
}

// forgetStop comes before the first write. If the file stayed, a copy from that stop would pass for the latest.
func (v *survey) forgetStop() error {
	path := filepath.Join(v.node, StoppedFile)
	if v.stopped = v.stopped || exists(path); !v.stopped {
		return nil
	}
	if err := v.files.remove(path); err != nil {
		return fmt.Errorf("%v: the node must be able to write its folder, or that file must be deleted", err) // this is no error of data/
	}
	return v.syncNode()
}
