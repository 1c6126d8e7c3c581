package conversation

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

func (f *fake) InFirstTerm() bool { return f.catchUps == 0 }

func (f *fake) Term() (string, error) {
	if f.noteErr != nil {
		return "", f.noteErr
	}
	return fmt.Sprint(f.catchUps), nil
}

func TestAnOldFileNeverShowsWhatWasErased(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "secret")))
	putBack := copyOf(t, b.file)
	check(t, b.Remove("b"))
	putBack()
	b, f.noteErr = b.reopen(), &mail.Closed{Behind: true}
	if page, err := b.Read(""); !errors.Is(err, mail.ErrCatchingUp) {
		t.Errorf("while the node is behind: %+v, %v", page, err)
	}
	f.noteErr, f.catchUps = nil, 1
	expect(t, b)
}

func TestAnOrdinaryStartHidesNoConversation(t *testing.T) {
	b, f := newBook(t)
	check(t, errors.Join(b.Begin(), say(b, "hello")))
	f.noteErr = &mail.Closed{}
	expect(t, b.reopen(), "sent hello")
}
