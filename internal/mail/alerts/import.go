package alerts

import (
	"errors"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/mail/outbox"
)

// ErrAltered is for an old alert whose letters had another body or key than it has now.
var ErrAltered = errors.New("its text is not the one that its first names were sent")

// Import brings an old alert into the log, unless that has it. It was read at that time. It calls done once, perhaps at once.
func (s *Sender) Import(now, readAt time.Duration, old *mail.OldAlert, done func(error)) {
	a := s.find(old.ID)
	if a == nil {
		if !s.log.Room(maillog.Small, alertCost(&old.Alert)) {
			done(mail.ErrDiskFull)
			return
		}
		a = s.newAlert(s.log.Clock(readAt)-old.Age, &old.Alert)
		if err := s.recall(a, old.Saved); err != nil {
			done(err)
			return
		}
		a.imported = true
		s.writeAlert(now, a, &draft{})
		s.findOvertaken()
	}
	last := a.number
	if old.Cancelled {
		last = s.cancelAlert(now, a)
	}
	s.door.Await(last, done)
}

// recall takes the saved state of each name whose letter the log has forgotten.
func (s *Sender) recall(a *alert, saved []mail.Outcome) error {
	checked := false
	for r := range a.recipients {
		i := r.index
		_, tag, sent := letter.ParseID(s.name, saved[i].ID)
		if sent && !checked && tag != s.door.Tag(a.offer(r.name())) {
			return ErrAltered
		}
		if checked = checked || sent; !r.unsent() || saved[i].State == mail.Unsent {
			continue
		}
		switch r.setTag(tag); {
		case saved[i].State == mail.Delivered:
			r.verdict = letter.Taken
		case saved[i].Reason == mail.Expired:
			r.verdict = letter.Refused
		case saved[i].Reason == mail.Unconfirmed:
			r.verdict = outbox.Abandoned
		default:
			r.verdict = letter.Unknown
		}
	}
	return nil
}
