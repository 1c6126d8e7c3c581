package folder

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// These signs say where data/ lay when the node last served mail: on a disk of its own, or in the folder after such a
// disk had gone. A sign is empty, unless that place may have mail that was confirmed and that no friend knows of.
const (
	MountedFile   = "data.mounted"
	UnmountedFile = "data.unmounted"
)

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

// signs returns the paths of the sign for the place where data/ is now, and for the other.
func signs(dir string) (here, other string) {
	if here, other = filepath.Join(dir, MountedFile), filepath.Join(dir, UnmountedFile); apart(dir) {
		return here, other
	}
	return other, here
}

// A Mount is what the signs say of data/.
type Mount struct {
	Uncopied bool // see the signs

	// Elsewhere says that the node last served mail from the other place. It is Hidden if a disk has been mounted over that.
	Elsewhere, Hidden, UncopiedElsewhere bool
}

// ReadMount does not count a sign of the other place that nobody could remove.
func ReadMount(dir string) (m Mount) {
	here, other := signs(dir)
	if info, err := os.Stat(here); err == nil {
		m.Uncopied = info.Size() > 0
	}
	if info, err := os.Stat(other); err == nil && unix.Access(dir, unix.W_OK) == nil {
		m.Elsewhere, m.Hidden, m.UncopiedElsewhere = true, apart(dir), info.Size() > 0
	}
	return m
}

// NoteMount writes the sign, unless data/ has never been on a disk of its own.
func NoteMount(dir string, uncopied bool) error {
	here, _ := signs(dir)
	switch info, err := os.Stat(here); {
	case err == nil && info.Size() > 0 == uncopied, err != nil && !apart(dir) && !ReadMount(dir).Elsewhere:
		return nil
	case uncopied:
		return Save(here, "data/ may have mail that no friend knows of.\n")
	}
	return Save(here, "")
}

// ForgetMount is for a node that does without the other place.
func ForgetMount(dir string) error {
	if err := NoteMount(dir, ReadMount(dir).Uncopied); err != nil {
		return err
	}
	_, other := signs(dir)
	return errors.Join(os.Remove(other), SyncDir(dir))
}
