package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

var errReplaced = inDoubt(errors.New("data/ has been replaced, or a disk has been mounted over it"))

// replaced reports whether the folder's path now leads to another one. Segments there have the same names and indexes.
func (s *Store) replaced() bool {
	dir, err := os.Stat(s.files.dir)
	place, known := s.place.Load().(fs.FileInfo)
	return err == nil && known && !os.SameFile(dir, place)
}

// Gone reports whether data/ no longer leads to the store, as after a mount. Any goroutine may call it.
func (s *Store) Gone() bool {
	if s.place.Load() == nil { // it has yet to be made
		entries, _ := os.ReadDir(s.files.dir)
		return slices.ContainsFunc(entries, isSegment) || errors.Is(checkFormat(filepath.Dir(s.files.dir)), ErrFormat1)
	}
	return s.replaced() || !exists(s.files.dir)
}

func isSegment(entry fs.DirEntry) bool {
	_, _, _, ok := parseSegmentName(entry.Name())
	return ok
}

// samePlace fails if the store's folder is not the one that was surveyed. Securing can come much later than that, and
// would overwrite any other store with what is true of this one.
func (v *survey) samePlace() error {
	if v.place != nil {
		if dir, err := os.Stat(v.files.dir); err == nil && !os.SameFile(dir, v.place) {
			return errReplaced
		}
		return nil
	}
	if errors.Is(checkFormat(filepath.Dir(v.files.dir)), ErrFormat1) { // a new store beside it would pass for its conversion
		return errReplaced
	}
	entries, err := os.ReadDir(v.files.dir)
	if slices.ContainsFunc(entries, isSegment) {
		return errReplaced
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
