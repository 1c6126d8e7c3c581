package conversation

import (
	"errors"
	"testing"
	"testing/synctest"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestWhatWasFreedWithoutRoomGetsItsNotesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, f := newBook(t)
		check(t, b.Begin())
		looksAt(t, b, "", "first", "second")
		f.noteRoom = 1
		_, err := b.PrepareFreeing(t.Context())
		check(t, err)
		f.noteRoom = 0
		go b.Follow(t.Context())
		synctest.Wait()
		expect(t, onANewDisk(t, &fake{notes: f.notes}), "received first", "received second")
	})
}

func TestReadMailGetsANoteOnceTheInboxLacksIt(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	looksAt(t, b, "", "first", "second", "held")
	if catchUp(t, b); len(f.notes) > 0 {
		t.Error("mail in the inbox has two copies")
	}
	f.inbox = f.inbox[2:]
	catchUp(t, b.reopen())
	expect(t, onANewDisk(t, &fake{notes: f.notes}), "received first", "received second")
}

func TestAPersonsMailBehindAnUnreadMessageGetsItsNoteLater(t *testing.T) {
	f := newFake()
	b := begun(t, idleShelf(t, t.TempDir(), folder.InFolder, 1<<30, 1<<30), ana, f)
	f.arrive("unread")
	looksAt(t, b, "", "read")
	f.inbox = f.inbox[:1]
	catchUp(t, b)
	expect(t, onANewDisk(t, f), "received unread", "received read")
}

func TestAnErasureLeavesTheNoteOfAMessageThatItSpares(t *testing.T) {
	for _, name := range []string{"what is read", "one"} {
		b, f := newBook(t)
		check(t, b.Begin())
		looksAt(t, b, "", "a reader holds it")
		_, err := b.PrepareFreeing(t.Context())
		check(t, errors.Join(err, waysToErase[name](onANewDisk(t, f)))) // where it is unread
		f.inbox = nil
		expect(t, onANewDisk(t, f), "received a reader holds it")
	}
}
