package conversation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

func (f *fake) NoteKeys() (keys []mail.NoteKey, _ error) {
	for _, note := range f.notes {
		keys = append(keys, note.Key)
	}
	return keys, f.noteErr
}

func (f *fake) Notes(keys []mail.NoteKey) ([]mail.Note, error) {
	return slices.DeleteFunc(slices.Clone(f.notes), func(n mail.Note) bool { return !slices.Contains(keys, n.Key) }), f.noteErr
}

func (f *fake) ChangeNotes(drop []mail.NoteKey, add []mail.Note) (refusal error) {
	if f.noteErr != nil {
		return f.noteErr
	}
	f.notes = slices.DeleteFunc(f.notes, func(n mail.Note) bool { return slices.Contains(drop, n.Key) })
	for _, note := range add {
		if f.noteRoom > 0 && (len(note.Data) > f.noteRoom || note.Spare && f.noteBytes()+len(note.Data) > f.noteRoom) {
			refusal = mail.ErrDiskFull
			continue
		}
		f.notes = slices.DeleteFunc(f.notes, func(older mail.Note) bool { return older.Key == note.Key })
		for f.notes = append(f.notes, note); f.noteRoom > 0 && f.noteBytes() > f.noteRoom; {
			f.notes = f.notes[1:]
		}
	}
	return refusal
}

// A tornNote is one of which a catch-up has brought only some pieces.
type tornNote struct {
	mail.Thread
	term uint64
}

func (f *fake) EraseTorn(erased func(with, term uint64) bool) error {
	f.torn = slices.DeleteFunc(f.torn, func(n tornNote) bool { return erased(n.With, n.term) })
	return f.noteErr
}

func (f *fake) Purge() error {
	f.purges++
	return f.noteErr
}

func TestEachErasureHasTheLogPurged(t *testing.T) {
	for name, erase := range map[string]func(*Book) error{
		"all": (*Book).Erase, "read": (*Book).EraseRead, "one": func(b *Book) error { return b.Remove("b") },
	} {
		b, f := newBook(t)
		check(t, b.Begin())
		check(t, say(b, "secret"))
		f.outcomes["secret"] = mail.Outcome{State: mail.Delivered}
		catchUp(t, b)
		before := f.purges
		if check(t, erase(b)); before != 0 || f.purges != 1 {
			t.Errorf("%s: %d purges before it, and %d after", name, before, f.purges)
		}
	}
}

func (f *fake) noteBytes() (size int) {
	for _, note := range f.notes {
		size += len(note.Data)
	}
	return size
}

// catchUp does what Follow would.
func catchUp(t *testing.T, b *Book) {
	t.Helper()
	check(t, errors.Join(b.copyInbox(), b.copyOutcomes()))
	for more := true; more; {
		var err error
		more, err = b.stepNotes()
		check(t, err)
	}
}

// onANewDisk is a book whose mailbox has caught up from its friends.
func onANewDisk(t *testing.T, f *fake) *Book {
	b := Open(t.TempDir(), f)
	check(t, b.Begin())
	catchUp(t, b)
	return b
}

func TestConversationsOutliveTheirDisk(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "come at noon")))
	expect(t, onANewDisk(t, f), "sent come at noon")
}

func TestSentMessagesComeBackInTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, f := newBook(t)
		check(t, errors.Join(b.Begin(), say(b, "first")))
		time.Sleep(time.Hour)
		check(t, say(b, "third"))
		_, err := b.Cancel("third")
		check(t, err)
		catchUp(t, b)
		f.inbox = []mail.Message{{ID: "0", From: "b", Body: []byte("second"), Age: time.Minute}}
		delete(f.outcomes, "third") // it has been forgotten since

		b = Open(t.TempDir(), f)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go b.Follow(ctx)
		f.do(func() { check(t, b.Begin()) })
		expect(t, b, "sent first", "received second", "sent third", "cancel", "outcome failed expired")
	})
}

func TestASentMessageComesBackAfterDamage(t *testing.T) {
	b, _ := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "first"), say(b, "second")))
	text, err := os.ReadFile(string(b.file))
	check(t, errors.Join(err, os.WriteFile(string(b.file), bytes.Replace(text, []byte("second"), []byte("sec0nd"), 1), 0o600)))
	b = b.reopen()
	catchUp(t, b)
	expect(t, b, "sent first", "gap", "sent second")
}

func TestWhatWasErasedStaysErasedOnANewDisk(t *testing.T) {
	for name, erase := range map[string]func(*Book) error{
		"all": (*Book).Erase, "what is read": (*Book).EraseRead, "one": func(b *Book) error { return b.Remove("b") },
	} {
		t.Run(name, func(t *testing.T) {
			b, f := newBook(t)
			check(t, errors.Join(b.Begin(), say(b, "secret")))
			f.noteErr = mail.ErrCatchingUp
			if err := erase(b); !errors.Is(err, mail.ErrCatchingUp) {
				t.Errorf("an erasure that leaves the note gets %v", err)
			}
			f.noteErr = nil
			b = Open(t.TempDir(), f) // the erasure comes before the line is back
			check(t, errors.Join(b.Begin(), erase(b)))
			expect(t, onANewDisk(t, f))
		})
	}
}

func TestNotesAreOfTheNewestAndBringBackNoOldHistory(t *testing.T) {
	b, f := newBook(t)
	b.limitTo(64 << 10)
	check(t, b.Begin())
	for i := range 20 {
		check(t, say(b, fmt.Sprint(i, strings.Repeat(".", 200))))
		f.outcomes[fmt.Sprint(i, strings.Repeat(".", 200))] = mail.Outcome{State: mail.Delivered}
		catchUp(t, b)
	}
	kept := readAll(t, onANewDisk(t, &fake{notes: slices.Clone(f.notes)}))
	if len(kept) > 20 || !bytes.Contains(f.notes[len(f.notes)-2].Data, []byte("19...")) {
		t.Errorf("%d of 40 entries have notes, and the last message's is %q", len(kept), f.notes[len(f.notes)-2].Data)
	}
	for i := range 100 {
		f.arrive(strings.Repeat(".", 1000))
		check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{fmt.Sprint(i)})))
	}
	if catchUp(t, b); len(f.notes)+len(b.own) > 0 {
		t.Errorf("%d notes and %d lines are left of history that was dropped", len(f.notes), len(b.own))
	}
}

func TestWhereRoomIsShortTheNewestHaveNotes(t *testing.T) {
	b, f := newBook(t)
	f.noteRoom = 3000
	check(t, b.Begin())
	for i := range 50 {
		check(t, say(b, fmt.Sprint(i)))
	}
	check(t, errors.Join(say(b, strings.Repeat("large", 1000)), b.enter(cancelled("49"))))
	for _, b := range []*Book{b, b.reopen()} {
		more, err := true, error(nil)
		for steps := 0; more && err == nil; steps++ {
			if more, err = b.stepNotes(); steps > 3 {
				t.Fatal("the notes push each other out")
			}
		}
		kept := readAll(t, onANewDisk(t, &fake{notes: slices.Clone(f.notes), outcomes: f.outcomes}))
		if n := len(kept); n < 10 || kept[n-2].ID != "49" || kept[n-1].Kind != client.EntryCancel || !errors.Is(err, mail.ErrDiskFull) {
			t.Errorf("a new disk gets %+v: %v", kept, err)
		}
	}
	f.noteRoom = 0
	if catchUp(t, b); !slices.ContainsFunc(f.notes, func(n mail.Note) bool { return bytes.HasSuffix(n.Data, []byte("large")) }) {
		t.Error("the large one gets no note once there is room")
	}
}

func FuzzNote(f *testing.F) {
	note := sent("id", mail.Offer{To: "b", Body: []byte("two\nlines")})[0].asNote(0)
	f.Add(uint64(note.Key), note.Data)
	f.Fuzz(func(t *testing.T, key uint64, data []byte) {
		if l, ok := lineOf(mail.Note{Key: mail.NoteKey(key), Data: data}); ok {
			if again, ok := lineOf(l.asNote(0)); !ok || !bytes.Equal(again.Body, l.Body) {
				t.Errorf("%+v comes back as %+v", l, again)
			}
		}
	})
}

func TestLimitLastCopyALostDiskTakesOnlyWhatWasFreedFromTheInbox(t *testing.T) {
	b, f := newBook(t)
	f.arrive("freed", "still in the inbox")
	check(t, errors.Join(b.Begin(), b.copyInbox(), say(b, "answer")))
	catchUp(t, b)
	f.inbox = f.inbox[1:]
	f.inbox[0].Age = time.Hour
	expect(t, b.reopen(), "received freed", "received still in the inbox", "sent answer")
	expect(t, onANewDisk(t, f), "received still in the inbox", "sent answer")
}

func TestAnErasedMessageInTheInboxStaysErasedOnANewDisk(t *testing.T) {
	b, f := newBook(t)
	f.arrive("secret")
	check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0"}), b.EraseRead()))
	expect(t, onANewDisk(t, f))
}

func TestAMessageHasItsNoteWhenItIsAnswered(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	for i := range 100 {
		check(t, b.enter(cancelled(fmt.Sprint(i))))
	}
	check(t, say(b, "last"))
	if entries := readAll(t, onANewDisk(t, f)); string(entries[0].Body) != "last" {
		t.Errorf("the first entry is %+v", entries[0])
	}
}

func TestRemovingBeforeStartReachesTheNotes(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "secret"), Open(t.TempDir(), f).Remove("b")))
	if expect(t, onANewDisk(t, f)); f.outcomes["secret"].State != mail.Failed {
		t.Error("it was not cancelled")
	}
}

func TestRemovingDuringACatchUpIsRefused(t *testing.T) {
	b, f := newBook(t)
	f.noteErr = mail.ErrCatchingUp
	if err := b.Remove("b"); !errors.Is(err, mail.ErrCatchingUp) {
		t.Errorf("a book with no file, which cannot know what was sent, says %v", err)
	}
}

func TestNotesThatGaveWayAreWrittenAgainOnceThereIsRoom(t *testing.T) {
	b, f := newBook(t)
	check(t, b.Begin())
	f.noteRoom = 1000
	const sent = 20
	for i := range sent {
		check(t, say(b, fmt.Sprint("message ", i)))
	}
	f.noteRoom = 0
	if catchUp(t, b); len(f.notes) < sent {
		t.Errorf("%d of %d have notes", len(f.notes), sent)
	}
	f.noteRoom = f.noteBytes()
	check(t, say(b, "last"))
	before := slices.Clone(f.notes)
	for range 3 {
		b.stepNotes()
	}
	if !bytes.HasSuffix(before[len(before)-1].Data, []byte("last")) || f.notes[0].Key != before[0].Key {
		t.Error("once room is short again, the notes push each other out")
	}
}
