package conversation

import (
	"errors"
	"strings"

	"harborline.example/voltmesh/internal/mail"
)

// enterTerm comes before anything is shown, since an old file has what was erased since. It fails while the node is behind,
// and sweeps the file once it is not. It returns the mailbox's term, or "" if that is closed for another reason.
func (b *Book) enterTerm() (string, error) {
	term, err := b.mailbox.Term()
	if closed, is := errors.AsType[*mail.Closed](err); is && b.size > 0 && (closed.Behind || b.file.unswept().size() != absent) {
		return "", err
	}
	if err == nil && term != b.sweptIn && b.kept {
		if _, err := b.noteKeys(); err != nil {
			return "", err
		}
		b.sweptIn = term
		b.sweep()
	}
	return term, nil
}

// keptDiskSince reports whether the node has had no catch-up since the book gave out a cursor, which ends in the term.
func (b *Book) keptDiskSince(cursor string) bool {
	term, err := b.mailbox.Term()
	return err == nil && strings.HasSuffix(cursor, "."+term)
}
