package mailbox

import (
	"strconv"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/inbox"
	"harborline.example/voltmesh/internal/mail/mark"
)

// NoteKeys returns the keys of all notes in the annex.
func (b *Box) NoteKeys(now time.Duration) ([]mail.NoteKey, error) {
	if b.annex == nil {
		return nil, b.log.Closed(now)
	}
	return b.annex.Keys(), nil
}

// Notes returns those with these keys.
func (b *Box) Notes(now time.Duration, keys []mail.NoteKey) ([]mail.Note, error) {
	if b.wake(); b.annex == nil {
		return nil, b.log.Closed(now)
	}
	return b.annex.Read(keys), nil
}

// ChangeNotes drops some and adds others. It calls done exactly once, perhaps before it returns.
func (b *Box) ChangeNotes(now time.Duration, drop []mail.NoteKey, add []mail.Note, done func(error)) {
	if b.wake(); b.annex == nil {
		done(b.log.Closed(now))
	} else {
		b.annex.Change(now, drop, add, done)
	}
}

// Purge has the mail that has been freed, and the notes that have been dropped, taken off the disk. It calls done exactly
// once, when no restart would forget that.
func (b *Box) Purge(now time.Duration, done func(error)) {
	if b.wake(); b.annex == nil {
		done(b.log.Closed(now))
	} else {
		b.annex.Purge(now, done)
	}
}

// LastGiveUp is the term that began when a friend was last given up, or 0. It is 0 for a closed log too.
func (b *Box) LastGiveUp() uint64 {
	if b.annex == nil {
		return 0
	}
	return uint64(b.log.Past.LastGiveUp())
}

// Term names the time since the log last caught up. No disk was lost between two calls that give the same.
func (b *Box) Term(now time.Duration) (string, error) {
	if b.annex == nil {
		return "", b.log.Closed(now)
	}
	return strconv.FormatUint(b.log.MAC('T', b.log.Term().Append(nil)), 36), nil
}

// TermOfRun orders the runs of an open log. Those of one term have their numbers in order. Run 0 is of the current term.
func (b *Box) TermOfRun(run uint64) (_ uint64, known bool) {
	if term := b.log.Term(); b.annex == nil || run == 0 || term == mark.FirstTerm(b.Generation()) {
		return uint64(term), b.annex != nil
	}
	term, known := inbox.TermOfRun(b.log, run)
	return uint64(term), known
}
