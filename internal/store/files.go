package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"harborline.example/voltmesh/internal/folder"
)

// files makes every change to the disk, so that tests can fail each one, or cut the power before it.
type files struct {
	dir    string
	before func(step, path string) error // nil outside tests
}

func (f files) path(name string) string { return filepath.Join(f.dir, name) }

func (f files) step(step, path string, do func() error) error {
	if f.before != nil {
		if err := f.before(step, path); err != nil {
			return err
		}
	}
	return do()
}

// A file is open for writing.
type file struct {
	*os.File
	files files
}

func (f files) open(path string, flags int) (opened file, err error) {
	opened.files = f
	err = f.step("open", path, func() (err error) {
		opened.File, err = os.OpenFile(path, os.O_RDWR|flags, 0o600)
		return err
	})
	return opened, err
}

func (f file) WriteAt(b []byte, offset int64) (n int, err error) {
	err = f.files.step("write", f.Name(), func() (err error) {
		n, err = f.File.WriteAt(b, offset)
		return err
	})
	return n, err
}

func (f file) Truncate(size int64) error {
	return f.files.step("truncate", f.Name(), func() error { return f.File.Truncate(size) })
}

func (f file) Sync() error {
	return f.files.step("sync", f.Name(), func() error { return syncData(f.File) })
}

func (f files) syncDir(dir string) error {
	return f.step("sync names", dir, func() error { return folder.SyncDir(dir) })
}

func (f files) makeDir(dir string) error {
	return f.step("make", dir, func() error { return os.MkdirAll(dir, 0o700) })
}

// remove counts a file that is not there as removed.
func (f files) remove(path string) error {
	if !exists(path) {
		return nil
	}
	return f.step("remove", path, func() error { return os.Remove(path) })
}

// truncate syncs too.
func (f files) truncate(path string, size int64) error {
	file, err := f.open(path, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Truncate(size); err != nil {
		return err
	}
	return file.Sync()
}

// exists errs on the side of yes.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// explain names the remedy for a failure of the disk.
func explain(err error) error {
	switch {
	case full(err):
		return fmt.Errorf("%w: free some space on the disk that holds data/", err)
	case errors.Is(err, syscall.EFBIG):
		return fmt.Errorf("%w: raise the limit on the size of the process's files (ulimit -f)", err)
	case errors.Is(err, syscall.EROFS):
		return fmt.Errorf("%w: the system may have made it so after disk errors; check the disk and mount it for writing", err)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: the user who runs the node must be able to write data/ and the files in it", err)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("%w: the disk may be failing; check it, and replace it if this goes on", err)
	}
	return err
}

// allocated returns the bytes that a file takes, which in a sparse copy are fewer than its size.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
