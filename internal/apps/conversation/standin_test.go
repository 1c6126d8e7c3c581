package conversation

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

func openPlace(dir string, place folder.Place, mailbox Mailbox) *Book {
	return newShelf(context.Background(), dir, place, budgetFor(1<<30, 1<<30)).open(mailbox)
}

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

func TestWhatIsDoneWithoutTheDataDiskHoldsOnceThatIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		oldCopy bool
		do      func(*Book) error
		want    []string
	}{
		"reading":         {true, func(b *Book) error { looksAt(t, b, "", "meanwhile"); return nil }, []string{"received before", "read", "received meanwhile"}},
		"erasing":         {false, (*Book).Erase, nil},
		"removing":        {false, func(b *Book) error { return b.Remove("b") }, nil},
		"removing others": {false, func(b *Book) error { return b.Remove("c") }, []string{"received before"}},
	} {
		t.Run(name, func(t *testing.T) {
			dir, f := t.TempDir(), newFake()
			data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
			b := openPlace(dir, folder.OwnDisk, f)
			check(t, b.Begin())
			looksAt(t, b, "", "before")
			if check(t, os.Rename(data, disk)); c.oldCopy {
				check(t, os.CopyFS(data, os.DirFS(disk)))
			} else {
				f.inbox = nil
			}
			check(t, c.do(openPlace(dir, folder.DiskAway, f)))
			f.inbox = nil
			check(t, errors.Join(os.RemoveAll(data), os.Rename(disk, data)))
			b = openPlace(dir, folder.OwnDisk, f)
			check(t, b.copyInbox())
			if expect(t, b, c.want...); b.kept != (name != "erasing") {
				t.Errorf("kept: %v", b.kept)
			}
		})
	}
}

func TestTheDiskKeepsWhatAnErasureInTheStandInSpared(t *testing.T) {
	dir, f := t.TempDir(), newFake()
	data, disk := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "disk")
	b := openPlace(dir, folder.OwnDisk, f)
	check(t, b.Begin())
	looksAt(t, b, "", "unread in the stand-in")
	check(t, os.Rename(data, disk))
	b = openPlace(dir, folder.DiskAway, f)
	check(t, errors.Join(b.copyInbox(), b.EraseRead(), os.Rename(disk, data)))
	b = openPlace(dir, folder.OwnDisk, f)
	catchUp(t, b)
	expect(t, b, "received unread in the stand-in")
}

func TestNoCallPassesOverAStandInThatIsStillToBeEntered(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(*Book) error
		want []string
	}{
		"reading":  {func(b *Book) error { _, err := b.Read(""); return err }, []string{"received before"}},
		"sending":  {func(b *Book) error { return say(b, "answer") }, []string{"received before", "sent answer"}},
		"removing": {func(b *Book) error { return b.Remove("b") }, nil},
		"erasing":  {(*Book).EraseRead, nil},
	} {
		t.Run(name, func(t *testing.T) {
			dir, f := t.TempDir(), newFake()
			b := openPlace(dir, folder.DiskAway, f)
			check(t, b.Begin())
			looksAt(t, b, "", "before")
			b, f.noteErr = openPlace(dir, folder.InFolder, f), &mail.Closed{}
			if err := c.do(b); !errors.Is(err, mail.ErrCatchingUp) {
				t.Errorf("while the mail is closed: %v", err)
			}
			f.noteErr = nil
			check(t, errors.Join(c.do(b), b.copyInbox()))
			expect(t, b, c.want...)
		})
	}
}

func TestAnEarlierReleasesErasureReachesTheFileThatItHadHidden(t *testing.T) {
	eraseBesideAHiddenFile(t, 1, false, 1)
}

func TestAnEarlierReleasesErasureReachesTheHiddenLinesOfAnEarlierBoot(t *testing.T) {
	eraseBesideAHiddenFile(t, 3, true, 1)
}

func TestAnEarlierReleasesErasureReachesAHiddenFileThatHasNoneOfItsLines(t *testing.T) {
	eraseBesideAHiddenFile(t, 3, false, 0)
}

func TestAnEarlierReleasesErasureReachesSuchAFileAfterACatchUp(t *testing.T) {
	eraseBesideAHiddenFile(t, 3, false, 1)
	eraseBesideAHiddenFile(t, 13, false, 1)
}

func TestAnEarlierReleasesErasureReachesSuchAFileFromARunThatTheLogCannotPlace(t *testing.T) {
	knownissue.Expect(t, "The upgrade can bring back lines that 9ca07a8 hid and then failed to erase")
	eraseBesideAHiddenFile(t, 103, false, 1)
}

func TestAnEarlierReleasesErasureTakesNoLineThatMayBeLater(t *testing.T) {
	b, f := newBook(t)
	f.catchUps = 2
	b.erasures.extents = gather([]extent{{strandOf(11, "b"), span{40, 50}}})
	for end, want := range map[place]bool{
		{Run: 1, Number: 90}: true, {Run: 13, Number: 30}: true, {Run: 13, Number: 60}: false, {Run: 21, Number: 2}: false, {Run: 101, Number: 2}: false,
	} {
		spans := map[uint64]span{3: {1, 1}, end.Run: {1, end.Number}, 999: {1, 70}}
		if got := b.erasedPastAll(spans, map[uint64]bool{3: true, end.Run: true}); len(got) > 0 != want {
			t.Errorf("for a file that ends at %+v: %v", end, got)
		}
	}
}

// The hidden file has run 1. If shared, both files have its last message.
func eraseBesideAHiddenFile(t *testing.T, laterRun uint64, shared bool, catchUps int) {
	for _, folders := range [][2]string{{folder.DataDir, ""}, {"", folder.DataDir}} {
		dir, f := t.TempDir(), newFake()
		f.catchUps = catchUps
		hidden := Open(filepath.Join(dir, folders[0]), f)
		f.arrive("read", "unread", "another's", "last")
		f.inbox[2].From = "c"
		check(t, errors.Join(hidden.Begin(), hidden.copyInbox(), hidden.MarkRead("b", []string{"0", "3"}), hidden.MarkRead("c", []string{"2"})))

		f.arrive("later")
		f.inbox[4].Place.Run = laterRun
		if f.inbox = f.inbox[3:]; !shared {
			f.inbox = f.inbox[1:]
		}
		used := Open(filepath.Join(dir, folders[1]), f)
		check(t, errors.Join(used.Begin(), used.copyInbox(), used.MarkRead("b", []string{"3", "4"}), used.Remove("b")))
		f.inbox = append(f.inbox, mail.Message{ID: "since", From: "b", Place: mail.Place{Run: laterRun, Number: 5}})
		check(t, errors.Join(used.copyInbox(), used.MarkRead("b", []string{"since"})))
		for _, b := range []*Book{hidden, used} {
			check(t, b.file.replace(func(put func(line)) error {
				return b.file.scan(0, func(l line) bool { l.Inherited = nil; put(l); return true })
			}))
		}

		f.inbox = nil
		b := openPlace(dir, folder.InFolder, f)
		_, err := b.stepNotes() // this follower may be the first
		check(t, err)
		catchUp(t, b)
		if !maps.Equal(b.received, map[messageKey]bool{keyOf("b", "1"): true, keyOf("c", "2"): true, keyOf("b", "since"): true}) {
			t.Errorf("with %q hidden, it has %v", folders[0], readAll(t, b))
		}
	}
}
