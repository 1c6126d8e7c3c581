package inbox

import (
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail/feed"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// readMarks are what shows a half-open node that an entry from before its loss was read.
//
// An acknowledgement shows that for all readers. A cursor shows it for one, and the node cannot know what other readers it
// has. So the mail that a cursor lets in is early: each reader gets it only once it has passed that entry too.
type readMarks struct {
	log       *maillog.Log
	ackedOld  feed.Cursor // from before the loss, as far as they are in hand
	ackedHere *feed.Cursor
	shown     feed.Cursor                 // by any reader
	needs     map[identity.Name]mark.Mark // the entry that each early sender's mail follows
	ignored   bool                        // by the present reader
}

// IgnoreOrder lets reads have early mail at once, until the function that it returns is called.
func (in *Inbox) IgnoreOrder() (restore func()) {
	in.marks.ignored = true
	return func() { in.marks.ignored = false }
}

func (m *readMarks) acked(entry mark.Mark) bool {
	return m.ackedOld[others].Covers(m.log, entry) || m.ackedHere[others].Covers(m.log, entry)
}

// admit reports whether a sender that has had no entry since the loss may follow that one, and notes whether it is early.
func (m *readMarks) admit(from identity.Name, last mark.Mark) bool {
	switch {
	case last.None() || m.acked(last):
		delete(m.needs, from)
	case m.shown[others].Covers(m.log, last):
		m.needs[from] = last
	default:
		return false
	}
	return true
}

// waits reports whether a reader has yet to pass the entry that a sender's early mail follows.
func (m *readMarks) waits(from identity.Name, reader *feed.Trail) bool {
	return !m.ignored && !reader.Covers(m.log, m.needs[from]) && !m.acked(m.needs[from])
}
