package inbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// A Past is what a tray of a half-open node has from before the loss.
type Past uint8

// The pasts.
const (
	OwnPast    Past = iota // its readers go on in the old entries, and get early mail once they have passed those
	NoPast                 // it is newer than the loss, so its mail follows no old entry
	VeiledPast             // the old entries may be another person's, so none is shown or passed
)

// SetPast lasts until the inbox closes. A tray has OwnPast until then.
func (in *Inbox) SetPast(tray mail.Tray, past Past) {
	if in.marks.pasts == nil {
		in.marks.pasts = map[mail.Tray]Past{}
	}
	in.marks.pasts[tray] = past
}

// PastOf returns what SetPast was given.
func (in *Inbox) PastOf(tray mail.Tray) Past { return in.marks.pasts[tray] }

// overtakes reports whether a sender's letter for a veiled tray might be shown ahead of an unread one.
func (m *readMarks) overtakes(from identity.Name, tray mail.Tray) bool {
	hers := m.vouching[tray]
	return m.pasts[tray] == VeiledPast && !m.needs[from].None() && m.waits(from, &hers[others])
}

// wouldPass is overtakes for a letter that has left.
func (in *Inbox) wouldPass(now time.Duration, from identity.Name, e *entry) bool {
	return in.log.HalfOpen() && in.marks.overtakes(from, in.sort(now, e))
}

// mustWait reports whether a half-open node would not take the letter that a sender asks room for. It then stays at
// its sender, where it holds up no mail for others.
func (in *Inbox) mustWait(now time.Duration, from identity.Name, q question) bool {
	if !in.log.HalfOpen() {
		return false
	}
	tray, _ := in.trayFor(now, mail.Fields{Person: q.person, ReplyTo: q.replyTo}, q.age, letter.Postmark{})
	return tray == mail.DormantTray || in.marks.overtakes(from, tray)
}

// Bequeath gives the entries of a tray to the person who had it on loan, but for some. It lasts until the inbox closes.
func (in *Inbox) Bequeath(lent, heir mail.Tray, except []mail.Entry) {
	for n := range in.entries {
		for _, v := range in.entries[n].Items {
			if v.tray == lent && v.unread && !slices.Contains(except, maillog.MarkOf(v.Key).Entry()) {
				in.trays.count(in.Name, v, -1)
				v.tray = heir
				in.trays.count(in.Name, v, 1)
			}
		}
	}
}
