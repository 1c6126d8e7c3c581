package store

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/folder"
)

// MarkFile lies in the node's folder. It is a copy of the heads that is never ahead of the store, so a store that is
// behind it has been put back.
const MarkFile = "data.mark"

// A cause is what the header says of the store's past. The numbers are part of the format.
type cause uint64

const (
	trusted cause = iota
	neverRun
	empty
	damaged
	copied
	old
)

var causes = [...]disk.Origin{
	trusted:  {},
	neverRun: {New: true},
	empty:    {Suspect: "data/ was missing or empty"},
	damaged:  {Suspect: "the store was damaged"},
	copied:   {Suspect: "data/ is a copy, not the files that this node made"},
	old:      {Suspect: "data/ is older than what this node last wrote"},
}

// A fileID tells a file from its copies. A part that the file system does not keep across restarts is zero.
type fileID struct{ inode, born uint64 }

func (a fileID) differs(b fileID) bool {
	differ := func(x, y uint64) bool { return x != 0 && y != 0 && x != y }
	return differ(a.inode, b.inode) || differ(a.born, b.born)
}

// judge says what to think of the store. A suspicion in the header stands until the own log is written.
func (v *survey) judge() cause {
	own, ok := v.logs[disk.Own]
	ownEmpty := !ok || own.empty()
	bare := v.segments == 0 && v.header.cause <= neverRun
	switch {
	case bare && v.hasSign() && !v.behindMark():
		return neverRun // the heads may be half made, as the sign stays until they are whole
	case bare && !exists(v.files.path(headsFile)):
		return empty
	case v.header.cause > neverRun:
		return v.header.cause
	case v.damage != "":
		return damaged
	case v.header.file.differs(identify(v.files.path(headsFile))):
		return copied
	case v.behindMark():
		return old
	case ownEmpty && v.header.cause == neverRun:
		return neverRun
	case ownEmpty:
		return empty
	}
	return trusted
}

// hasSign does not count a sign that cannot be removed, which would outlive the node's first run.
func (v *survey) hasSign() bool {
	return exists(filepath.Join(v.node, folder.NeverRunFile)) && writable(v.node)
}

// behindMark does not count a mark that cannot be written while the store can, as nothing could ever reset it.
func (v *survey) behindMark() bool {
	path := filepath.Join(v.node, MarkFile)
	if !writable(path) && writable(v.files.dir) {
		return false
	}
	mark, _ := readHeads(path)
	heads, _ := decodeHeads(mark)
	for _, h := range heads {
		l, ok := v.logs[h.name]
		if !ok {
			l = emptyLog(h.name, 0)
		}
		if h.generation > l.generation || h.generation == l.generation && h.next > l.next {
			return true
		}
	}
	return false
}

func writable(path string) bool { return unix.Access(path, unix.W_OK) == nil }

// Adopt makes a data/ that was copied into a node's folder look like the node's own, as if the whole machine had been
// restored from an image. It is for testing that fault, and hides no damage.
func Adopt(nodeDir string) error {
	f := files{dir: filepath.Join(nodeDir, folder.DataDir, DirName)}
	if err := removeMark(nodeDir); err != nil {
		return err
	}
	image, err := readHeads(f.path(headsFile))
	header, ok := decodeHeader(image)
	if !ok {
		return err
	}
	header.file = identify(f.path(headsFile))
	return (&heads{files: f}).overwrite(f.path(headsFile), 0, header.encode(), true)
}

func removeMark(nodeDir string) error {
	err := os.Remove(filepath.Join(nodeDir, MarkFile))
	if errors.Is(err, os.ErrNotExist) || !writable(nodeDir) {
		return nil
	}
	return errors.Join(err, folder.SyncDir(nodeDir))
}
