package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// files does all reading and writing, so that tests can fail each step, or cut the power before it.
type files struct {
	dir          string
	spoiledHeads int      // see findHeads
	unreadHeads  []string // the one that it has just passed over, if that may be sound
	arrears      *arrears // may be nil
	hooks
}

// hooks are nil outside tests.
type hooks struct {
	before  func(step, path string) error                       // any change
	reading func(path string, offset int64, n int) (int, error) // how many of n bytes can be read; n is 0 for an open
	growing func(bytes int64) error                             // of the reserve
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

type file struct {
	*os.File
	files files
}

func (f files) open(path string, flags int) (opened file, err error) {
	opened.files = f
	err = f.step("open", path, func() (err error) {
		opened.File, err = spares.open(path, os.O_RDWR|flags)
		return err
	})
	return opened, err
}

func (f files) openToRead(path string) (opened file, err error) {
	opened.files = f
	if f.reading != nil {
		_, err = f.reading(path, 0, 0)
	}
	if err == nil {
		opened.File, err = spares.open(path, os.O_RDONLY)
	}
	return opened, err
}

func (f file) Close() error {
	defer spares.refill()
	return f.File.Close()
}

// ReadAt shows a segment with its arrears. It takes those first, as they may be paid during the read.
func (f file) ReadAt(b []byte, offset int64) (int, error) {
	_, patches := f.files.arrears.find(filepath.Base(f.Name()))
	n, err := f.readAt(b, offset)
	overlay(b[:n], offset, patches)
	return n, err
}

func (f files) readAll(name string) ([]byte, error) {
	file, err := f.openToRead(f.path(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

func (f file) readAt(b []byte, offset int64) (int, error) {
	if f.files.reading != nil {
		if n, err := f.files.reading(f.Name(), offset, len(b)); err != nil {
			n, _ = f.File.ReadAt(b[:n], offset)
			return n, err
		}
	}
	return f.File.ReadAt(b, offset)
}

// endsAt reports whether the file is known to have nothing but zeros past size.
func (f file) endsAt(size int64) bool {
	for rest := make([]byte, 8<<10); ; size += int64(len(rest)) {
		n, err := f.ReadAt(rest, size)
		if zeros := bytes.Count(rest[:n], []byte{0}) == n; !zeros || err != nil {
			return zeros && err == io.EOF
		}
	}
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

// syncWithName closes a new file. Either sync may reach the disk first in any case, and side by side they share its flush.
func (f file) syncWithName() error {
	data := make(chan error, 1)
	err := f.files.step("sync", f.Name(), func() error {
		go func() {
			err := syncData(f.File)
			f.Close() // the folder may need its descriptor
			data <- err
		}()
		return nil
	})
	if err != nil {
		return err
	}
	dir := filepath.Dir(f.Name())
	named := f.files.syncDir(dir)
	if err = <-data; err == nil && outOfDescriptors(named) {
		named = f.files.syncDir(dir)
	}
	return cmp.Or(err, named)
}

func (f files) syncDir(dir string) error {
	return f.step("sync names", dir, func() error {
		file, err := f.openToRead(dir)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.File.Sync()
	})
}

func (f files) makeDir(dir string) error {
	return f.step("make", dir, func() error { return os.MkdirAll(dir, 0o700) })
}

// touch makes an empty file, unless there is one.
func (f files) touch(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return nil // one with a bad inode still has its name
	}
	file, err := f.open(path, os.O_CREATE)
	if err == nil {
		file.Close()
	}
	return err
}

// remove counts a file that is not there as removed.
func (f files) remove(path string) error {
	if !exists(path) {
		return nil
	}
	return f.step("remove", path, func() error { return os.Remove(path) })
}

func (f files) rename(from, to string) error {
	return f.step("rename", from, func() error { return os.Rename(from, to) })
}

func (f files) link(from, to string) error {
	return f.step("link", to, func() error { return os.Link(from, to) })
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

// briefly runs a call that takes no time unless the disk hangs, and then leaves it to go on in the background.
func briefly(background *sync.WaitGroup, call func()) {
	done := make(chan struct{})
	background.Go(func() {
		defer close(done)
		call()
	})
	select {
	case <-done:
	case <-time.After(time.Second):
	}
}

// exists errs on the side of yes.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func full(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

// lost reports whether an error is the loss of a sector or an inode, and not something that the owner can put right.
func lost(err error) bool {
	return slices.ContainsFunc(losses, func(loss error) bool { return errors.Is(err, loss) })
}

var losses = []error{fs.ErrNotExist, syscall.EIO, syscall.EBADMSG, syscall.ESTALE, syscall.EISDIR, errCorrupt}

// Passing reports whether an error of [Open] is the disk's or a shortage, so that trying again may help. Any other
// needs the owner.
func Passing(err error) bool {
	_, system := errors.AsType[syscall.Errno](err)
	return system && !errors.Is(err, fs.ErrPermission)
}

// explain names the remedy for a failure of the disk.
func explain(err error) error {
	switch {
	case errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w: raise the quota of the user who runs the node, or remove other files of that user", err)
	case full(err):
		return fmt.Errorf("%w: free some space, or some inodes, on the disk that holds data/", err)
	case errors.Is(err, syscall.EFBIG):
		return fmt.Errorf("%w: raise the limit on the size of the process's files (ulimit -f)", err)
	case errors.Is(err, syscall.EROFS):
		return fmt.Errorf("%w: the system may have made it so after disk errors; check the disk and mount it for writing", err)
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: the user who runs the node must be able to write data/ and the files in it", err)
	case outOfDescriptors(err):
		return fmt.Errorf("%w: raise the limit on open files (ulimit -n)", err)
	case lost(err) && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: the disk may be failing; check it with fsck, and replace it if this goes on", err)
	}
	return err
}

// allocated returns the bytes that a file takes, which in a sparse copy are fewer than its size.
func allocated(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Blocks * 512 }
