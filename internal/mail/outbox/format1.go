package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// Places has the stream and the number of each letter that was accepted under format 1. Its requests name those.
type Places map[letter.Tag]format1.Position

// IsLetter reports whether a record accepts a letter.
func IsLetter(record maillog.Record) bool { return record.Data[0] == kindLetter }

// Inherit adds a letter of format 1 to the batch of the log's last record, before the outbox is opened.
// One that may have left names the first era, which a destination is in only if it knows all that it took.
func Inherit(now time.Duration, log *maillog.Log, l *format1.Letter, body []byte) {
	clock := log.Clock(now)
	m := &message{tag: letter.TagOf(l.ID), to: &destination{name: l.To}}
	m.unsettled = &unsettled{accepted: max(0, clock-l.Age), urgent: l.Urgent, bound: !l.NeverLeft}
	m.due = max(m.accepted, clock+l.Lifetime-l.Age)
	if l.GivenUp {
		m.due, m.lapse, body = min(m.due, clock), &event{}, nil
	}
	log.Join()
	number := log.Append(now, m.encodeLetter(body)).Mark
	if l.GivenUp {
		log.Join()
		log.Append(now, encodeNote(kindLapse, number))
	}
}
