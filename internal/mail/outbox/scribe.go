package outbox

import (
	"cmp"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/wire"
)

// A Scribe is told of each outcome as that is written, while the outbox still knows the letter's age. It must not call the outbox.
type Scribe interface {
	Settled(now time.Duration, author mail.Tray, letter *mail.Waiting)
	// IsAuthor reports whether a tray is, or was, of somebody who writes letters here.
	IsAuthor(now time.Duration, tray mail.Tray) bool
}

// describe is for a letter that is not filed.
func (o *Outbox) describe(now time.Duration, m *message, outcome mail.Outcome) mail.Waiting {
	age, accuracy := o.ageOf(now, m)
	return mail.Waiting{
		Outcome: outcome, Age: age, AgeIs: accuracy, Number: m.number.Entry(), Person: m.trailer.Person(), Urgent: m.urgent, Cancelled: !m.cancelledBy.None(),
	}
}

// tellScribe follows the writing of an outcome. A letter that was shelved or forgotten has no age left.
func (o *Outbox) tellScribe(now time.Duration, m *message) {
	if o.Scribe == nil || m.unsettled == nil || m.due == 0 {
		return
	}
	w := o.describe(now, m, o.reporter.outcome(m, finals))
	o.Scribe.Settled(now, o.authorOf(now, m), &w)
}

// authorOf is for a letter that is not filed.
func (o *Outbox) authorOf(now time.Duration, m *message) mail.Tray {
	// The log keeps no writer of a failed letter. Its tag then names its author, or a random tray if it is the owner's.
	tray := m.tag.Author()
	if m.trailer.Fields().FromPerson != "" || tray.Personal() && m.trailer == m.trailer.OnlyPerson() && o.Scribe != nil && o.Scribe.IsAuthor(now, tray) {
		return tray
	}
	return mail.OwnTray
}

// countFailure names no destination of a person's letter, since any token with metrics can read the counts.
func (o *Outbox) countFailure(now time.Duration, m *message) {
	if o.Counts.Failed, o.Counts.FailedTo = o.Counts.Failed+1, ""; m.unsettled != nil && !o.authorOf(now, m).Personal() {
		o.Counts.FailedTo = cmp.Or(m.role, m.to.name)
	}
}

// tellScribeOfOwn is for a letter to the node itself.
func (o *Outbox) tellScribeOfOwn(now, age time.Duration, accuracy wire.Accuracy, m *message, offer *mail.Offer) {
	if o.Scribe != nil {
		w := mail.Waiting{Outcome: o.reporter.outcome(m, finals), Age: age, AgeIs: accuracy, Number: m.number.Entry(), Person: offer.Person, Urgent: offer.Urgent}
		o.Scribe.Settled(now, offer.Author, &w)
	}
}
