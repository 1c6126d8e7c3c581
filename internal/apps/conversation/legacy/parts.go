package legacy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"harborline.example/voltmesh/internal/host/folder"
)

// A disk may lack room for the lines both in the file and in the tables. Not every file system can free the front of a file, but
// each can cut its end. So the end moves into parts, one at a time, and the import deletes those from the front. A crash can
// leave a line in two, which the import takes once.

const partBytes = 256 << 10

// A part is some whole lines of a file. The first may be what is left of the file itself.
type part struct {
	path         string
	offset, size int
}

func (f *file) findParts() error {
	all := []part{{path: filepath.Join(f.dir, linesFile)}}
	entries, err := os.ReadDir(filepath.Join(f.dir, partsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if offset, err := strconv.Atoi(entry.Name()); err == nil {
			all = append(all, part{path: filepath.Join(f.dir, partsDir, entry.Name()), offset: offset})
		}
	}
	f.parts, f.size = nil, 0
	for _, p := range all {
		if info, err := os.Stat(p.path); err == nil {
			p.size = int(info.Size())
			f.parts, f.size = append(f.parts, p), f.size+info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	f.exists = len(f.parts) > 0
	return nil
}

// isCut reports whether the file's front is gone, since the tables have it.
func (f *file) isCut() bool { return f.exists && f.parts[0].offset > 0 }

func (p part) scan(visit func(offset int, l *line) error) error {
	opened, err := os.Open(p.path)
	if err != nil {
		return err
	}
	defer opened.Close()
	for in, offset := bufio.NewReader(opened), p.offset; ; {
		text, err := in.ReadBytes('\n')
		if err != nil && err != io.EOF {
			return err
		} else if len(text) == 0 {
			return nil
		} else if string(text) != "\n" {
			if err := visit(offset, decode(text)); err != nil {
				return err
			}
		}
		offset += len(text)
	}
}

// split needs room for only one part at a time.
func (f *file) split() error {
	if !f.exists || f.isCut() {
		return nil
	}
	opened, err := os.OpenFile(f.parts[0].path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer opened.Close()
	dir := filepath.Join(f.dir, partsDir)
	err = folder.MakeDir(dir)
	for end, moved := f.parts[0].size, 1; err == nil && moved > 0 && end > partBytes; end -= moved {
		moved, err = moveEnd(opened, end, dir)
	}
	return errors.Join(err, f.findParts())
}

// moveEnd makes a part of the last lines, and returns their size.
func moveEnd(opened *os.File, end int, dir string) (int, error) {
	in := bufio.NewReader(io.NewSectionReader(opened, int64(end-partBytes), partBytes))
	if _, err := in.ReadBytes('\n'); err != nil && err != io.EOF {
		return 0, err
	}
	lines, err := io.ReadAll(in)
	if err != nil || len(lines) == 0 {
		return 0, err
	}
	offset, draft := end-len(lines), filepath.Join(dir, "new")
	if err := writeSynced(draft, lines); err != nil {
		return 0, errors.Join(err, os.Remove(draft))
	}
	if err := os.Rename(draft, filepath.Join(dir, fmt.Sprintf("%012d", offset))); err != nil {
		return 0, err
	}
	if err := folder.SyncDir(dir); err != nil {
		return 0, err
	}
	return len(lines), errors.Join(opened.Truncate(int64(offset)), opened.Sync())
}

func writeSynced(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// cutFirst is synced, since a part that came back without the next would be taken for all that came before the rest.
func (f *file) cutFirst() error {
	first := f.parts[0].path
	if err := os.Remove(first); err != nil {
		return err
	}
	f.parts = f.parts[1:]
	return folder.SyncDir(filepath.Dir(first))
}
