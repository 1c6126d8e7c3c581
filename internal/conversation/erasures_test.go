package conversation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/mail"
)

var waysToErase = map[string]func(*Book) error{
	"all":          func(b *Book) error { return errors.Join(b.Erase(), b.Begin()) },
	"what is read": (*Book).EraseRead,
	"one":          func(b *Book) error { return b.Remove("b") },
}

// copyOf returns a function that puts a file back as it is now.
func copyOf(t *testing.T, f file) (putBack func()) {
	text, err := os.ReadFile(string(f))
	check(t, err)
	return func() { check(t, os.WriteFile(string(f), text, 0o600)) }
}

func TestAnOldFileBringsBackNothingThatWasErased(t *testing.T) {
	for name, erase := range waysToErase {
		t.Run(name, func(t *testing.T) {
			b, f := newBook(t)
			f.arrive("unread in the old file")
			check(t, errors.Join(b.Begin(), say(b, "secret")))
			f.outcomes["secret"] = mail.Outcome{State: mail.Delivered}
			catchUp(t, b)
			putBack := copyOf(t, b.file)
			f.arrive("only in the inbox")
			check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{"0", "1"}), erase(b), say(b, "later")))
			f.arrive("new")
			f.inbox[2].Age = time.Hour
			putBack()
			b = b.reopen()
			catchUp(t, b)
			if expect(t, b, "received new", "sent later"); len(b.unread) != 1 {
				t.Errorf("%d are unread", len(b.unread))
			}
		})
	}
}

// An erasure that leaves nothing has both its lists of what stays in the file's first sector.
func TestDamageToBothListsBringsBackNothingThatWasErased(t *testing.T) {
	for _, name := range []string{"what is read", "one"} {
		t.Run(name, func(t *testing.T) {
			b, f := newBook(t)
			f.arrive("secret")
			check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0"}), waysToErase[name](b)))
			lists := b.size
			f.arrive("new")
			check(t, b.copyInbox())
			text, err := os.ReadFile(string(b.file))
			check(t, err)
			clear(text[:lists])
			check(t, os.WriteFile(string(b.file), text, 0o600))
			b = b.reopen()
			catchUp(t, b)
			expect(t, b, "gap", "received new")
		})
	}
}

func TestAnErasureThatWasRefusedIsNotDoneLater(t *testing.T) {
	for name, erase := range waysToErase {
		t.Run(name, func(t *testing.T) {
			b, f := newBook(t)
			f.arrive("kept")
			check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0"})))
			obstacle := string(b.file) + ".new"
			check(t, os.MkdirAll(filepath.Join(obstacle, "stuck"), 0o700))
			if erase(b) == nil {
				t.Fatal("it was not refused")
			}
			check(t, os.RemoveAll(obstacle))
			b = b.reopen()
			catchUp(t, b)
			expect(t, b, "received kept", "read")
		})
	}
}

func TestAStandInThatCouldNotBeEmptiedBringsBackNothingThatWasErased(t *testing.T) {
	for name, erase := range waysToErase {
		t.Run(name, func(t *testing.T) {
			_, f := newBook(t)
			dir := t.TempDir()
			check(t, os.Mkdir(filepath.Join(dir, folder.DataDir), 0o700))
			b := openPlace(dir, folder.DiskAway, f)
			f.arrive("secret")
			check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0"}), say(b, "answer")))
			putBack := copyOf(t, b.file)
			b = openPlace(dir, folder.OwnDisk, f)
			catchUp(t, b)
			check(t, erase(b))
			putBack()
			b = openPlace(dir, folder.OwnDisk, f)
			catchUp(t, b)
			expect(t, b)
		})
	}
}

func TestAnErasureTakesNothingElseFromALaterFile(t *testing.T) {
	b, f := newBook(t)
	f.arrive("read", "unread", "from another")
	f.inbox[2].From = "c"
	check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0"}), b.MarkRead("c", []string{"2"}), b.Remove("b")))
	f.inbox = append(f.inbox, mail.Message{ID: "0", From: "b", Body: []byte("same id")})
	expect(t, onANewDisk(t, f), "received unread", "received from another", "received same id")
}

func TestANoteToItselfStaysUnreadWhenItsSendingIsSwept(t *testing.T) {
	b, f := newBook(t)
	f.inbox = []mail.Message{{ID: "memo", From: "b", Body: []byte("memo")}}
	check(t, errors.Join(b.Begin(), say(b, "memo"), b.copyInbox()))
	putBack := copyOf(t, b.file)
	check(t, b.EraseRead())
	putBack()
	b = b.reopen()
	catchUp(t, b)
	if expect(t, b, "received memo"); len(b.unread) != 1 {
		t.Error("it counts as read")
	}
}

func TestErasingNeedsNoRoomForItsNote(t *testing.T) {
	b, f := newBook(t)
	f.noteRoom = 1
	check(t, errors.Join(b.Begin(), say(b, "secret"), b.EraseRead()))
	expect(t, b)
}

// eraseMany has that many messages arrive, and reads and erases them.
func eraseMany(t *testing.T, b *Book, f *fake, count int) {
	var ids []string
	for range count {
		ids = append(ids, fmt.Sprint(len(f.inbox)))
		f.arrive("secret")
	}
	check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", ids), b.EraseRead()))
}

func TestTheNewestErasuresAreKeptInLittleRoom(t *testing.T) {
	b, f := newBook(t)
	for range 6 {
		eraseMany(t, b, f, erasedInNote)
	}
	f.inbox = f.inbox[2*erasedInNote:]
	back := slices.ContainsFunc(readAll(t, onANewDisk(t, f)), func(e client.Entry) bool { return e.Kind == client.EntryReceived })
	if size := f.noteBytes(); back || size > erasureBytes {
		t.Errorf("they take %d bytes, and some came back: %v", size, back)
	}
}

func TestALongErasedHistoryStaysErasedOnANewDisk(t *testing.T) {
	knownissue.Expect(t, "Erased conversations can come back after a lost or absent disk")
	b, f := newBook(t)
	eraseMany(t, b, f, erasedInNote+1)
	expect(t, onANewDisk(t, f))
}
