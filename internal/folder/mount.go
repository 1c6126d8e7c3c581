package folder

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// MountedFile says that data/ lay on a disk of its own when the node last served mail. It is empty, unless that
// disk may have mail that was confirmed and that no friend knows of.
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

// Uncopied reports whether the sign is not empty.
func Uncopied(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, MountedFile))
	return err == nil && info.Size() > 0
}

// NoteMount writes the sign, if data/ is on a disk of its own.
func NoteMount(dir string, uncopied bool) error {
	path := filepath.Join(dir, MountedFile)
	switch _, err := os.Lstat(path); {
	case !apart(dir) || err == nil && Uncopied(dir) == uncopied:
		return nil
	case uncopied:
		return Save(path, "The disk of data/ may have mail that no friend knows of.\n")
	}
	return Save(path, "")
}

// ForgetMount is for a node that does without that disk.
func ForgetMount(dir string) error {
	return errors.Join(os.Remove(filepath.Join(dir, MountedFile)), SyncDir(dir))
}
