package conversation

import (
	"errors"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

// outlined is a mailbox that has opened before the texts of some notes are back.
type outlined struct {
	*fake
	lacks []mail.NoteKey
}

func (o *outlined) Notes(keys []mail.NoteKey) ([]mail.Note, error) {
	if slices.ContainsFunc(keys, func(key mail.NoteKey) bool { return slices.Contains(o.lacks, key) }) {
		return nil, &mail.Closed{}
	}
	return o.fake.Notes(keys)
}

func TestABookThatAwaitsItsHistorySaysSoAndNotesWhatIsNew(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "first")))
	box := &outlined{fake: f}
	box.lacks, _ = f.NoteKeys()
	b = Open(t.TempDir(), box)
	check(t, errors.Join(b.Begin(), b.copyInbox(), say(b, "second")))
	if page, _, _ := b.read(""); page.Trouble == "" || len(f.notes) != 2 {
		t.Errorf("it has %d notes, and the trouble %q", len(f.notes), page.Trouble)
	}
	for i, err := range []error{b.Erase(), b.EraseRead(), b.Remove("b")} {
		if !errors.Is(err, mail.ErrCatchingUp) {
			t.Errorf("erasure %d gives %v", i, err)
		}
	}
	box.lacks = nil
	catchUp(t, b)
	expect(t, b, "sent first", "sent second")
	if page, _, _ := b.read(""); page.Trouble != "" {
		t.Error(page.Trouble)
	}
}
