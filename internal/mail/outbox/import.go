package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/wire"
)

// An Imported letter was accepted before the log began.
type Imported struct {
	mail.Offer
	Number    mark.Mark // that the log has reserved
	Tag       letter.Tag
	Age       time.Duration
	NeverLeft bool
	Cancelled bool
}

// Import adds a letter to the log, before the outbox is opened.
// One that may have left names the first era, which a destination is in only if it has lost nothing since its upgrade.
func Import(now time.Duration, log *maillog.Log, l Imported) {
	clock := log.Clock(now)
	m := &message{tag: l.Tag, to: newDestination(l.To)}
	m.unsettled = &unsettled{accepted: max(0, clock-l.Age), urgent: l.Urgent, bound: !l.NeverLeft}
	m.due = max(m.accepted, clock+l.Deadline-l.Age)
	if l.Cancelled {
		m.due, m.lapse, l.Body = min(m.due, clock), &event{}, nil
	}
	log.Import.AppendLater(now, l.Number, m.encodeLetter(l.Body))
	if l.Cancelled {
		log.Join()
		log.Import.AppendLater(now, none, encodeNote(kindLapse, l.Number))
	}
}

// Mentioned returns the letter that a record accepts or settles, if it does.
func Mentioned(record maillog.Record) (to identity.Name, tag letter.Tag, number mark.Mark, ok bool) {
	switch r := wire.NewReader(record.Data[1:]); record.Data[0] {
	case kindLetter:
		l := readLetter(r)
		return l.to, l.tag, record.Mark, true
	case kindFinal:
		_, number = readNote(r, record.Mark)
		return readAddress(r).to, letter.ReadTag(r), number, true
	case kindBriefFinal:
		at, tag, number, _, _ := readBriefFinal(record)
		return at.to, tag, number, true
	}
	return to, tag, number, false
}
