package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// An Imported letter was accepted before the log began.
type Imported struct {
	mail.Offer
	Tag       letter.Tag
	Age       time.Duration
	NeverLeft bool
	Cancelled bool
}

// Import adds a letter to the batch of the log's last record, before the outbox is opened.
// One that may have left names the first era, which a destination is in only if it knows all that it took.
func Import(now time.Duration, log *maillog.Log, l Imported) {
	clock := log.Clock(now)
	m := &message{tag: l.Tag, to: &destination{name: l.To}}
	m.unsettled = &unsettled{accepted: max(0, clock-l.Age), urgent: l.Urgent, bound: !l.NeverLeft}
	m.due = max(m.accepted, clock+l.Deadline-l.Age)
	if l.Cancelled {
		m.due, m.lapse, l.Body = min(m.due, clock), &event{}, nil
	}
	log.Join()
	number := log.Append(now, m.encodeLetter(l.Body)).Mark
	if l.Cancelled {
		log.Join()
		log.Append(now, encodeNote(kindLapse, number))
	}
}

// IsLetter reports whether a record accepts a letter.
func IsLetter(record maillog.Record) bool { return record.Data[0] == kindLetter }
