package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
)

func TestAnErasureInTheStandInSparesAnUnreadMessageThatOnlyTheDiskHasWhileOneStaysUnread(t *testing.T) {
	_, f := newBook(t)
	dir := t.TempDir()
	data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
	check(t, os.Mkdir(data, 0o700))
	b := openPlace(dir, folder.OwnDisk, f)
	f.arrive("first", "need insulin", "last")
	check(t, errors.Join(b.Begin(), b.copyInbox()))
	f.inbox = slices.Delete(f.inbox, 1, 2) // a program frees just that one
	f.inbox[0].Outlived = true

	check(t, errors.Join(os.Rename(data, disk), os.Mkdir(data, 0o700)))
	b = openPlace(dir, folder.DiskAway, f)
	check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{"2"}), b.EraseRead()))

	check(t, errors.Join(os.RemoveAll(data), os.Rename(disk, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	if catchUp(t, b); !slices.ContainsFunc(readAll(t, b), func(e client.Entry) bool { return string(e.Body) == "need insulin" }) {
		t.Error("a message that nobody has read or erased is gone")
	}
}

func TestAnErasureInTheStandInSparesAnUnreadMessageThatOnlyTheDiskHasAfterARewrite(t *testing.T) {
	_, f := newBook(t)
	dir := t.TempDir()
	data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
	check(t, os.Mkdir(data, 0o700))
	b := openPlace(dir, folder.OwnDisk, f)
	f.arrive("first", "need insulin", "last")
	check(t, errors.Join(b.Begin(), b.copyInbox()))
	f.inbox = slices.Delete(f.inbox, 1, 2) // a program frees just that one
	f.inbox[0].Outlived = true

	check(t, errors.Join(os.Rename(data, disk), os.Mkdir(data, 0o700)))
	b = openPlace(dir, folder.DiskAway, f)
	check(t, errors.Join(b.copyInbox(), b.Remove("c"), b.MarkRead("b", []string{"0", "2"}), b.EraseRead()))

	check(t, errors.Join(os.RemoveAll(data), os.Rename(disk, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	if catchUp(t, b); !slices.ContainsFunc(readAll(t, b), func(e client.Entry) bool { return string(e.Body) == "need insulin" }) {
		t.Error("a message that nobody has read or erased is gone")
	}
}
