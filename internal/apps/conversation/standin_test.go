package conversation

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestABootWithoutTheDataDiskHidesNoConversation(t *testing.T) {
	for _, startedBefore := range []bool{true, false} {
		_, f := newBook(t)
		dir := t.TempDir()
		data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
		check(t, os.Mkdir(data, 0o700))
		f.arrive("before")
		if b := openPlace(dir, folder.OwnDisk, f); startedBefore {
			check(t, errors.Join(b.Begin(), b.copyInbox()))
		}

		check(t, errors.Join(os.Rename(data, disk), os.Mkdir(data, 0o700)))
		b := openPlace(dir, folder.DiskAway, f)
		if !startedBefore {
			check(t, b.Begin())
		}
		f.arrive("read", "unread")
		check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{"0", "1"}), say(b, "answer")))
		f.inbox, f.notes = nil, nil // all is freed, and no friend had room

		check(t, errors.Join(os.RemoveAll(data), os.Rename(disk, data)))
		b = openPlace(dir, folder.OwnDisk, f)
		catchUp(t, b)
		if startedBefore {
			expect(t, b, "received before", "read", "received read", "received unread", "sent answer")
		} else {
			expect(t, b, "received before", "received read", "received unread", "sent answer")
		}
		check(t, b.EraseRead())
		b = openPlace(dir, folder.OwnDisk, f)
		catchUp(t, b)
		expect(t, b, "received unread")
		check(t, b.Erase())
		if _, err := os.Stat(filepath.Join(dir, fileName)); err == nil {
			t.Error("a boot without the disk would keep conversations that were stopped")
		}
	}
}
