package folder

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// smallDisk returns a folder on a disk of its own, and a function with which another program takes all its free room.
func smallDisk(t *testing.T) (dir string, fill func()) {
	dir = t.TempDir()
	if err := unix.Mount("none", dir, "tmpfs", 0, "size=2m"); err != nil {
		t.Skip("it needs to mount a disk: ", err)
	}
	other, err := os.Create(filepath.Join(dir, "other.log"))
	t.Cleanup(func() { other.Close(); unix.Unmount(dir, unix.MNT_DETACH) })
	if err != nil {
		t.Fatal(err)
	}
	return dir, func() {
		for err = nil; err == nil; {
			_, err = other.Write(make([]byte, 4096))
		}
	}
}

func TestASmallFileGrowsAndShrinksOnAFullDisk(t *testing.T) {
	dir, fill := smallDisk(t)
	f := Small{filepath.Join(dir, "file"), 64 << 10}
	if err := f.Reserve(t.Context()); err != nil {
		t.Fatal(err)
	}
	for i, size := range []int{10, 60000, 59990, 59980, 0, 3, 64 << 10, 64 << 10, 1} {
		fill()
		want := bytes.Repeat([]byte{'\n' + byte(i%2)}, size)
		if err := f.Save(t.Context(), want); err != nil {
			t.Fatalf("saving %d bytes: %v", size, err)
		}
		if got, err := f.Read(t.Context()); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("of %d bytes, %d were read: %v", size, len(got), err)
		}
	}
	if err := f.Save(t.Context(), make([]byte, 1<<20)); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("past its room: %v", err)
	} else if got, _ := f.Read(t.Context()); len(got) != 1 {
		t.Errorf("a save that failed left %d bytes", len(got))
	}
}

func TestASmallFileKeepsNobodyWaitingAndItsSavesInOrder(t *testing.T) {
	f, thaw := Small{Path: filepath.Join(t.TempDir(), "file")}, make(chan struct{})
	ctx, giveUp := context.WithCancel(t.Context())
	if f.Edit(ctx, func([]byte) ([]byte, error) { giveUp(); <-thaw; return []byte("old"), nil }) == nil {
		t.Fatal("an edit that hangs was called done")
	}
	time.AfterFunc(20*time.Millisecond, func() { close(thaw) })
	if err := f.Save(t.Context(), []byte("new")); err != nil {
		t.Fatal(err)
	}
	<-thaw
	if got, err := f.Read(t.Context()); string(got) != "new" {
		t.Errorf("got %q, %v", got, err)
	}
}

func FuzzPadding(f *testing.F) {
	f.Add([]byte("text\n"), uint8(100))
	f.Add([]byte(padding+"\n"), uint8(0))
	f.Fuzz(func(t *testing.T, data []byte, size uint8) {
		if stored := padded(data, int(size)); len(stored) < int(size) || !bytes.Equal(unpadded(stored), data) {
			t.Errorf("%q is stored as %q", data, stored)
		}
	})
}
