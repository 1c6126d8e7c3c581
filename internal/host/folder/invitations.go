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

const (
	// InvitationsFile is in no backup, or a restore would undo a withdrawal. Only the running node writes it.
	InvitationsFile = "invitations.json"
	// removalsFile has a line for each time that a friend was removed, which takes back the owner's yes to that name.
	// The friend list cannot show that to a node that was stopped, or did not look in time.
	removalsFile = "invitations.removed"
)

// invitationsIn has room to end invitations on a full disk.
func invitationsIn(dir string) Small { return Small{filepath.Join(dir, InvitationsFile), 16 << 10} }

// ReadInvitations returns nothing if there is no such file.
func ReadInvitations(dir string) (data []byte, _ error) {
	err := briefly(func(ctx context.Context) (err error) {
		data, err = invitationsIn(dir).Read(ctx)
		return err
	})
	return data, err
}

// SaveInvitations does not wait long for a disk that hangs, which may carry it out later.
func SaveInvitations(dir string, data []byte) error {
	return briefly(func(ctx context.Context) error { return invitationsIn(dir).Save(ctx, data) })
}

// Removals says how often each name has been removed, since the node has had invitations.
func Removals(dir string) (map[identity.Name]int, error) {
	text, err := readRemovals(dir)
	counts := map[identity.Name]int{}
	for name := range strings.FieldsSeq(text) {
		counts[identity.Name(name)]++
	}
	return counts, err
}

func readRemovals(dir string) (string, error) {
	text, err := os.ReadFile(filepath.Join(dir, removalsFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return string(text), err
}

func noteRemoval(dir string, name identity.Name) error {
	if _, err := os.Lstat(filepath.Join(dir, InvitationsFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	text, err := readRemovals(dir)
	if err != nil {
		return err
	}
	return Save(filepath.Join(dir, removalsFile), text+string(name)+"\n")
}
