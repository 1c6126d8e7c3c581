package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// missing says why an id has no record. No catch-up can tell that no letter was lost, since one may have been accepted
// with no copy. So that is possible for every id that may be from before one, until it would be forgotten in any case.
func (o *Outbox) missing(number mark.Mark, tag letter.Tag) error {
	misses, asked := o.log.Guard.Misses(number)
	switch {
	case o.log.HalfOpen(), tag.Keyed() && !o.log.Friends.Heard(), misses && !asked:
		return mail.ErrNoSuchIDYet
	case tag.Keyed() && o.mayLackKeys(), misses, number.Term < o.log.Term() && o.forgottenBefore().Less(number):
		return mail.ErrMayBeLost
	}
	return mail.ErrNoSuchID
}

// forgottenBefore returns the number below which outcomes may have been forgotten.
func (o *Outbox) forgottenBefore() (number mark.Mark) {
	if o.ledger.finals.Len() >= o.log.Memory() {
		number = o.ledger.finals.number(0)
	}
	return number
}

// mayLackKeys reports whether a keyed letter that the node should still remember may have been lost.
func (o *Outbox) mayLackKeys() bool { return o.forgottenBefore().Term < o.log.Term() }

// findOrWrite is find for a letter that may have been lost while its alert was not. The alert would write it again, so
// it does that now, and the letter is not called unknown.
func (o *Outbox) findOrWrite(now time.Duration, id string) (*message, error) {
	o.answerAsked(now, id)
	m, err := o.find(id)
	if err != mail.ErrMayBeLost {
		return m, err
	}
	if o.author.WriteLost(now, o.lostLetterID(id).tag.Key()) != nil {
		return nil, mail.ErrNoSuchIDYet
	}
	return o.find(id)
}
