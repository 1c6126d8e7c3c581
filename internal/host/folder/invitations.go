package folder

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline.example/voltmesh/internal/identity"
)

// removalsFile has a line for each time that the owner took back her yes to a name. A command can remove a friend while the
// node is stopped, and the friend list shows nothing of a name that has come and gone. A withdrawal with no friend in
// reach has no copy, and would be lost with data/.
const removalsFile = "invitations.removed"

func oldInvitationsIn(dir string) Small { return Small{Path: filepath.Join(dir, "invitations.json")} }

// OldInvitations returns the file in which earlier releases kept them, or nothing.
func OldInvitations(dir string) (data []byte, _ error) {
	err := briefly(func(ctx context.Context) (err error) {
		data, err = oldInvitationsIn(dir).Read(ctx)
		return err
	})
	return data, err
}

// RemoveOldInvitations only tidies, since a second import changes nothing.
func RemoveOldInvitations(dir string) {
	os.Remove(oldInvitationsIn(dir).Path)
	os.Remove(spareOf(oldInvitationsIn(dir).Path))
}

// Removals says how often each name has been removed.
func Removals(dir string) (map[identity.Name]int, error) {
	text, err := readRemovals(dir)
	return countNames(text), err
}

func countNames(text string) map[identity.Name]int {
	counts := map[identity.Name]int{}
	for name := range strings.FieldsSeq(text) {
		counts[identity.Name(name)]++
	}
	return counts
}

// NoteWithdrawal counts as a removal of the name.
func NoteWithdrawal(dir string, name identity.Name) error {
	return editing(dir, func() error { return noteRemoval(dir, name) })
}

func readRemovals(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, removalsFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return string(text), err
}

func noteRemoval(dir string, name identity.Name) error {
	text, err := readRemovals(dir)
	if err != nil {
		return err
	}
	return Save(filepath.Join(dir, removalsFile), text+string(name)+"\n")
}
