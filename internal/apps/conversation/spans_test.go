package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAnErasureInTheStandInSparesAnUnreadMessageThatOnlyTheDiskHas(t *testing.T) {
	for name, before := range map[string]func(*Book) error{
		"all are read":     func(b *Book) error { return b.MarkRead("b", []string{"0", "2"}) },
		"one stays unread": func(b *Book) error { return b.MarkRead("b", []string{"2"}) },
		"after a rewrite":  func(b *Book) error { return errors.Join(b.Remove("c"), b.MarkRead("b", []string{"0", "2"})) },
	} {
		t.Run(name, func(t *testing.T) { eraseInTheStandIn(t, before) })
	}
}

func eraseInTheStandIn(t *testing.T, before func(*Book) error) {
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
	check(t, errors.Join(b.copyInbox(), before(b), b.EraseRead()))

	check(t, errors.Join(os.RemoveAll(data), os.Rename(disk, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	if catchUp(t, b); !slices.ContainsFunc(readAll(t, b), func(e client.Entry) bool { return string(e.Body) == "need insulin" }) {
		t.Error("a message that nobody has read or erased is gone")
	}
}

func TestAnErasureInAnOldCopySparesWhatWasFreedSince(t *testing.T) {
	_, f := newBook(t)
	dir := t.TempDir()
	data, old, newer := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "old"), filepath.Join(dir, "newer")
	check(t, os.Mkdir(data, 0o700))
	b := openPlace(dir, folder.OwnDisk, f)
	f.arrive("first")
	check(t, errors.Join(b.Begin(), b.copyInbox(), os.CopyFS(old, os.DirFS(data))))
	f.arrive("need insulin", "last")
	check(t, b.copyInbox())
	f.inbox = slices.Delete(f.inbox, 1, 2)

	check(t, errors.Join(os.Rename(data, newer), os.Rename(old, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{"0", "2"}), b.EraseRead()))

	check(t, errors.Join(os.RemoveAll(data), os.Rename(newer, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	catchUp(t, b)
	left := slices.DeleteFunc(readAll(t, b), func(e client.Entry) bool { return e.Kind != client.EntryReceived })
	if len(left) != 1 || string(left[0].Body) != "need insulin" {
		t.Error(left)
	}
}
