package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MountedFile says that data/ lay on a disk of its own when the node last served mail.
const MountedFile = "data.mounted"

// A mount is where a file lies. Its id tells bind mounts of one device apart, and is 0 if the system does not say.
type mount struct{ device, id uint64 }

// apart reports whether data/ is on another mount than the folder.
func apart(dir string) bool {
	own, err := mountOf(dir)
	data, dataErr := mountOf(filepath.Join(dir, DataDir))
	return err == nil && dataErr == nil && own != data
}

func mountOf(path string) (mount, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return mount{uint64(stat.Dev), mountID(path)}, err
}

// Unmounted reports whether the disk that data/ lay on is absent. It does not count a sign that nobody could remove.
func Unmounted(dir string) bool {
	_, err := os.Lstat(filepath.Join(dir, MountedFile))
	return err == nil && !apart(dir) && unix.Access(dir, unix.W_OK) == nil
}

// NoteMount has the sign say where data/ lies now.
func NoteMount(dir string) error {
	path := filepath.Join(dir, MountedFile)
	_, err := os.Lstat(path)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case apart(dir) != missing:
		return nil
	case missing:
		return Save(path, "")
	}
	return errors.Join(os.Remove(path), SyncDir(dir))
}
