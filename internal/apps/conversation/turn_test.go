package conversation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// In each boot the clock is further behind, and the places begin lower.
func TestALostDiskKeepsTheOrderWhateverTheClockSaid(t *testing.T) {
	for freed := range 4 {
		dir, f, want := t.TempDir(), newFake(), []string{}
		for boot, text := range []string{"one", "two", "three"} {
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(time.Duration(3-boot) * time.Hour)
				b := Open(dir, f)
				check(t, b.Begin())
				catchUp(t, b)
				check(t, say(b, text))
				f.arrive(text)
				m := &f.inbox[boot]
				m.Place = mail.Place{Run: uint64(1 + boot), Number: uint64(9 - boot)}
				binary.BigEndian.PutUint64(m.Entry[:], uint64(boot))
				binary.BigEndian.PutUint64(m.Entry[8:], m.Place.Number)
				if check(t, b.copyInbox()); boot < freed {
					check(t, b.MarkRead("b", []string{m.ID}))
				}
				_, err := b.PrepareFreeing(t.Context())
				check(t, err)
			})
			want = append(want, "sent "+text, "received "+text)
		}
		f.inbox = f.inbox[freed:]
		slices.Reverse(f.notes)
		expect(t, onANewDisk(t, f), want...)
	}
}

func TestLinesOfEarlierReleasesComeBackInTheirOrder(t *testing.T) {
	b, f := newBook(t)
	var text bytes.Buffer
	for _, id := range []string{"one", "erased", "two", "three"} {
		l := received(mail.Message{ID: id, From: "b", Body: []byte(id)})
		if l.Shown = true; id == "erased" {
			l.With = "c"
		}
		text.Write(l.encode())
	}
	check(t, errors.Join(b.Begin(), os.WriteFile(string(b.file), text.Bytes(), 0o600)))
	b = b.reopen()
	catchUp(t, b)
	f.notes = f.notes[1:] // it is made again from the new file
	check(t, b.Remove("c"))
	catchUp(t, b)
	expect(t, onANewDisk(t, f), "received one", "received two", "received three")
}

func TestADamagedLineComesBackInItsPlace(t *testing.T) {
	for _, listed := range []bool{false, true} {
		b, f := newBook(t)
		f.arrive("one", "two", "three")
		for i := range f.inbox {
			binary.BigEndian.PutUint64(f.inbox[i].Entry[8:], uint64(1+i))
		}
		if check(t, errors.Join(b.Begin(), b.copyInbox())); listed {
			check(t, b.EraseRead())
		}
		b.spoil(t, `"id":"1"`, `"id":"x"`)
		b = b.reopen()
		catchUp(t, b)
		expect(t, b, "received one", "gap", "received two", "received three")
	}
}
