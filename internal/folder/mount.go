package folder

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// These signs say where data/ lay when the node last served mail: on a disk of its own, or in the folder. A sign is empty,
// unless that place may have mail that was confirmed and that no friend knows of. A folder that expects no disk has one only then.
const (
	MountedFile   = "data.mounted"
	UnmountedFile = "data.unmounted"
)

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

// passingSign is that of a folder that expects no disk.
const passingSign = "data/ has mail that no friend knows of yet, so mount no disk over it.\n"

// NoteMount brings the sign up to date.
func NoteMount(dir string, uncopied bool) error {
	here, _ := signs(dir)
	if apart(dir) {
		p, _ := pointOf(dir)
		p.save(dir) // the sign matters more, and may fit where this does not
	}
	info, err := os.Stat(here)
	noDisk := err != nil && !apart(dir) && !ReadMount(dir).Elsewhere
	switch {
	case err == nil && info.Size() > 0 == uncopied, noDisk && !uncopied:
		return nil
	case noDisk:
		return Save(here, passingSign)
	case uncopied:
		return Save(here, "data/ may have mail that no friend knows of.\n")
	case err == nil && info.Size() == int64(len(passingSign)):
		return os.Remove(here)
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
