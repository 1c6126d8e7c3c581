package outbox

import (
	"errors"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
)

// ErrAlertAltered is for an old alert whose letters had another body or key than it has now.
var ErrAlertAltered = errors.New("its text is not the one that its first names were sent")

// ImportAlert brings an old alert into the log, unless that has it. It was read at that time. It calls done once, perhaps at once.
func (o *Outbox) ImportAlert(now, readAt time.Duration, old *mail.OldAlert, done func(error)) {
	a := o.alerts.find(old.ID)
	if a == nil {
		if !o.log.Room(maillog.Small, alertCost(&old.Alert)) {
			done(mail.ErrDiskFull)
			return
		}
		a = o.newAlert(o.log.Clock(readAt)-old.Age, &old.Alert)
		if err := o.recall(a, old.Saved); err != nil {
			done(err)
			return
		}
		a.imported = true
		o.writeAlert(now, a, &draft{})
		o.findOvertaken()
	}
	last := a.number
	if old.Cancelled {
		last = o.cancelAlert(now, a)
	}
	o.calls.Await(o.log, last, done)
}

// recall takes the saved state of each name whose letter the log has forgotten.
func (o *Outbox) recall(a *alert, saved []mail.Outcome) error {
	checked := false
	for i, r := range a.recipients {
		_, tag, sent := letter.ParseID(o.name, saved[i].ID)
		if sent && !checked && tag != o.tagger.Tag(a.offer(r.name)) {
			return ErrAlertAltered
		}
		if checked = checked || sent; !r.unsent() || saved[i].State == mail.Unsent {
			continue
		}
		switch r.tag = tag; {
		case saved[i].State == mail.Delivered:
			r.verdict = letter.Taken
		case saved[i].Reason == mail.Expired:
			r.verdict = letter.Refused
		case saved[i].Reason == mail.Unconfirmed:
			r.verdict = abandoned
		default:
			r.verdict = letter.Unknown
		}
	}
	return nil
}
