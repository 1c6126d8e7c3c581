package conversation

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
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

func TestAnyNumberOfErasedMessagesStayErasedInLittleRoom(t *testing.T) {
	b, f := newBook(t)
	for range 6 {
		eraseMany(t, b, f, erasedInNote+1)
	}
	if expect(t, onANewDisk(t, f)); f.noteBytes() > 32 {
		t.Errorf("they take %d bytes", f.noteBytes())
	}
}

func TestALongHistoryOf891f273StaysErased(t *testing.T) {
	b, f := newBook(t)
	f.arrive(make([]string, erasedInNote+1)...)
	placed := slices.Clone(f.inbox)
	for i := range f.inbox {
		f.inbox[i].Place = mail.Place{}
	}
	check(t, errors.Join(b.Begin(), b.copyInbox(), b.Erase()))
	f.inbox = placed
	expect(t, onANewDisk(t, f))
}

func TestAnErasureThat891f273NotedHoldsBehindLaterOnes(t *testing.T) {
	b, f := newBook(t)
	f.arrive("secret", "kept")
	noted, err := hex.DecodeString("9653a7f85689cc52")
	check(t, err)
	f.notes = []mail.Note{{Key: 0x6572617300000000, Data: noted}}
	eraseMany(t, b, f, 5*erasedInNote)
	if expect(t, onANewDisk(t, f), "received kept"); len(f.notes) != 2 {
		t.Errorf("there are %d notes", len(f.notes))
	}
}

func TestWhatWasDroppedAsOldIsErasedToo(t *testing.T) {
	b, f := newBook(t)
	b.limitTo(2 << 10)
	check(t, b.Begin())
	for i := range 40 {
		f.arrive("secret")
		check(t, errors.Join(b.copyInbox(), b.MarkRead("b", []string{fmt.Sprint(i)})))
	}
	check(t, b.EraseRead())
	expect(t, onANewDisk(t, f))
}

func TestAnErasureSparesAnUnreadMessageThatDamageHasTaken(t *testing.T) {
	for _, restart := range []bool{false, true} {
		b, f := newBook(t)
		f.arrive("read", "unread", "read too")
		check(t, errors.Join(b.Begin(), b.copyInbox(), b.MarkRead("b", []string{"0", "2"})))
		text, err := os.ReadFile(string(b.file))
		check(t, err)
		check(t, os.WriteFile(string(b.file), bytes.Replace(text, []byte(`"id":"1"`), []byte(`"id":"?"`), 1), 0o600))
		if restart {
			b = b.reopen()
		}
		check(t, b.EraseRead())
		expect(t, onANewDisk(t, f), "received unread")
	}
}

func TestALostOrOldDiskShowsJustWhatWasNotErased(t *testing.T) {
	for seed := range uint64(20) {
		random, names := rand.New(rand.NewPCG(seed, 0)), []string{"b", "c", "d"}
		b, f := newBook(t)
		check(t, b.Begin())
		messages := func(b *Book) (all []string) {
			for _, e := range readAll(t, b) {
				if len(e.Body) > 0 {
					all = append(all, string(e.Body))
				}
			}
			return slices.Sorted(slices.Values(all))
		}
		putBack := copyOf(t, b.file)
		for step := range 80 {
			name, text := names[random.IntN(len(names))], fmt.Sprint("step ", step)
			switch event := random.IntN(16); {
			case event < 6 || len(f.inbox) == 0:
				f.arrive(text)
				m := &f.inbox[len(f.inbox)-1]
				m.From, m.Place.Run = identity.Name(name), 1+random.Uint64N(2)
			case event < 11:
				m := f.inbox[random.IntN(len(f.inbox))]
				check(t, b.MarkRead(string(m.From), []string{m.ID}))
			case event == 11:
				check(t, say(b, text))
			case event == 12:
				check(t, b.Remove(name))
			case event == 13:
				check(t, b.EraseRead())
			case event == 14:
				putBack = copyOf(t, b.file)
			default:
				b = b.reopen()
			}
			catchUp(t, b)
		}
		want := messages(b)
		putBack()
		old := b.reopen()
		catchUp(t, old)
		if onOld, onNew := messages(old), messages(onANewDisk(t, f)); !slices.Equal(onOld, want) || !slices.Equal(onNew, want) {
			t.Errorf("seed %d: an old disk has %q and a new one %q, want %q", seed, onOld, onNew, want)
		}
	}
}

func FuzzParseExtents(f *testing.F) {
	f.Add(extent{strand{1, 2}, span{3, 4}}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, e := range parseExtents(data) {
			if again := parseExtents(e.append(nil)); len(again) != 1 || again[0] != e {
				t.Errorf("%v became %v", e, again)
			}
		}
	})
}
