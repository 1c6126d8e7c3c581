package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// These signs say where data/ lay when the node last served mail: on a disk of its own, or in the folder. A sign is empty,
// unless that place may have mail that was confirmed and that no friend knows of. A folder that expects no disk has one only then.
// After an orderly stop, an empty sign says instead where the log ends.
const (
	MountedFile   = "data.mounted"
	UnmountedFile = "data.unmounted"
)

// MarkFile is the store's. Every release but the first leaves it in the folder.
const MarkFile = "data.mark"

// MarkSize is its least size. The releases that kept no [Register] left it shorter.
const MarkSize = 16<<10 + 2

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
	EndElsewhere                         string
}

// A Sign is the path of one.
type Sign string

// SignHere is that of the place where data/ is now.
func SignHere(dir string) Sign {
	here, _ := signs(dir)
	return Sign(here)
}

const endPrefix = "The node was stopped, and its friends know of all up to "

// readSign takes one that cannot be read to speak of uncopied mail.
func readSign(path string) (there, uncopied bool, end string) {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return err == nil, false, ""
	}
	text, _ := os.ReadFile(path)
	if end, ok := strings.CutPrefix(string(text), endPrefix); ok {
		return true, false, strings.TrimSpace(end)
	}
	return true, true, ""
}

// NoteEnd is for a node that has stopped.
func (s Sign) NoteEnd(end string) error {
	if there, uncopied, _ := readSign(string(s)); !there || uncopied || end == "" {
		return nil
	}
	return Save(string(s), endPrefix+end+"\n")
}

// ForgetEnd must come before the node runs again. It needs no room.
func (s Sign) ForgetEnd() error {
	if _, _, end := readSign(string(s)); end == "" {
		return nil
	}
	file, err := os.OpenFile(string(s), os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadMount does not count a sign of the other place that nobody could remove. But a system that is booting may have yet to
// mount the folder for writing, and the disk at all.
func ReadMount(dir string) (m Mount) {
	here, other := signs(dir)
	_, m.Uncopied, _ = readSign(here)
	refusal := unix.Access(dir, unix.W_OK)
	if GaveUp(dir) {
		refusal = unix.EROFS
	}
	if there, uncopied, end := readSign(other); there && (refusal == nil || errors.Is(refusal, unix.EROFS) && !apart(dir)) {
		m.Elsewhere, m.Hidden, m.UncopiedElsewhere, m.EndElsewhere = true, apart(dir), uncopied, end
	}
	return m
}

// passingSign is that of a folder that expects no disk.
const passingSign = "data/ has mail that no friend knows of yet, so mount no disk over it.\n"

// NoteMount brings the sign up to date.
func NoteMount(dir string, uncopied bool) error {
	if DataPlace(dir) == InFolder {
		adoptMount(dir) // the disk may have taken no token at the start; the sign matters more
	}
	here, _ := signs(dir)
	info, err := os.Stat(here)
	noDisk := err != nil && !apart(dir) && !ReadMount(dir).Elsewhere
	switch _, _, end := readSign(here); {
	case err == nil && end == "" && info.Size() > 0 == uncopied, noDisk && !uncopied:
		return nil
	case noDisk:
		return raise(here, passingSign)
	case uncopied:
		return raise(here, "data/ may have mail that no friend knows of.\n")
	case err == nil && info.Size() == int64(len(passingSign)):
		return os.Remove(here)
	}
	return Save(here, "")
}

// raise writes a sign that is not empty. On a full disk it gets only its length, which needs no block.
func raise(path, text string) error {
	if Save(path, text) == nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(int64(len(text))), file.Sync(), file.Close(), SyncDir(filepath.Dir(path)))
}

// ForgetMount is for a node that does without the other place.
func ForgetMount(dir string) error {
	uncopied := ReadMount(dir).Uncopied
	adoptMount(dir) // the sign matters more, and the next start tries again
	if err := NoteMount(dir, uncopied); err != nil {
		return err
	}
	_, other := signs(dir)
	return errors.Join(os.RemoveAll(other), SyncDir(dir))
}
