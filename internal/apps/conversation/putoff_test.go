package conversation

import (
	"errors"
	"testing"
)

func TestAnErasureGetsItsNoteOnceThereIsRoom(t *testing.T) {
	for name, erase := range waysToErase {
		t.Run(name, func(t *testing.T) {
			b, f := newBook(t)
			check(t, b.Begin())
			looksAt(t, b, "", "secret")
			f.noteRoom = 1
			check(t, erase(b))
			f.noteRoom = 0
			f.arrive("another's")
			f.inbox[1].From = "c"
			check(t, errors.Join(b.copyInbox(), b.MarkRead("c", []string{"1"}), b.Remove("c")))
			catchUp(t, b.reopen())
			if expect(t, onANewDisk(t, f)); file(b.file.putOff()).size() != absent {
				t.Error("the notes still wait")
			}
		})
	}
}
