package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/handover"
	"harborline.example/voltmesh/internal/mail/letter"
)

// A Landlord is a Host that knows of people apart from the log.
type Landlord interface {
	Tenants() []mail.Tenant
}

// unlisted returns the host's people of whose names the log has no note, by the keys of those. Nothing is written for
// them, so a note that comes back overrules the host.
func (p People) unlisted(now time.Duration) map[mail.NoteKey]tenancy {
	unlisted := map[mail.NoteKey]tenancy{}
	if landlord, is := p.box.host.(Landlord); is {
		for _, t := range landlord.Tenants() {
			key := mail.PeopleNotes.Of(t.Name)
			if notes, err := p.box.PinnedNotes(now, key); err == nil && len(notes) == 0 { // only that said whether another had the name before
				unlisted[key] = tenancy{Person: mail.Person{Name: t.Name, Tray: t.Tray, Successor: true}, passing: passing{date: t.By}}
			}
		}
	}
	return unlisted
}

// surelyAfter reports whether a letter was written after an unlisted person had her name. She had it by that date, and before this boot.
func (p People) surelyAfter(now, date, age time.Duration, postmark letter.Postmark) bool {
	t := handover.Tenure{AtLeast: now - p.box.bootAt, Postmark: letter.Postmark{Timing: letter.Untimed}}
	if today := p.box.log.TimeOfDay(); date > 0 && today > date {
		t.Held, t.Date = today-date, date
	}
	after, sure := t.Covers(age, postmark)
	return after && sure
}
