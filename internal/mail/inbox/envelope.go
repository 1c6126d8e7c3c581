package inbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
)

// Envelope returns an unread entry's message, with no body and nothing that depends on a cursor.
func (in *Inbox) Envelope(now time.Duration, e mail.Entry) (_ mail.Message, found bool) {
	v := in.byKey[in.log.Key(mark.OfEntry(e))]
	if v == nil || !v.unread {
		return mail.Message{}, false
	}
	r, err := parseRecord(in.log.Read(v.home, maillog.MarkOf(v.Key)))
	if err != nil || r.entry == nil { // the store has broken, and the node is about to start again
		return mail.Message{}, false
	}
	m := mail.Message{ID: letter.ID(r.from, r.number.Mark, r.tag), From: r.from, Fields: r.entry.fields(), Urgent: r.entry.urgent, Delay: r.entry.age, Entry: e}
	m.Age = m.Delay + in.since(now, v, r.entry.takenAt)
	m.AgeIs = max(r.entry.ageIs, in.accuracyOfStay(now, v, m.Age))
	return m, true
}
