package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/mail"
)

// Writable reports whether this process may change a file or a folder, on a file system that still takes changes.
func Writable(path string) bool { return unix.Access(path, unix.W_OK) == nil && !GaveUp(path) }

// settle returns nil once the entries that a folder shows are those on its disk. A change whose sync has failed stays in
// sight until the disk is mounted again, so whatever is answered from those entries needs this first, also by a
// call that has changed nothing. Files need no sync, as each gets its name only after one.
func settle(dir string) error {
	err := SyncDir(dir)
	switch {
	case GaveUp(dir): // its syncs may still succeed
		err = &fs.PathError{Op: "sync", Path: dir, Err: syscall.EROFS}
	case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
		return err
	}
	return fmt.Errorf("%w, as its disk fails: check the disk, mount it again, and repeat this (%w)", mail.ErrInDoubt, err)
}
