package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mark"
)

// missing says why an id has no record. No catch-up can tell that no letter was lost, since one may have been accepted
// with no copy. So that is possible for every id that may be from before one, until it would be forgotten in any case.
func (c *catalog) missing(number mark.Mark, tag letter.Tag) error {
	misses, asked := c.log.Guard.Misses(number)
	switch {
	case c.log.HalfOpen(), tag.Keyed() && !c.log.Friends.Heard(), misses && !asked:
		return mail.ErrNoSuchIDYet
	case tag.Keyed() && c.mayLackKeys(), misses, number.Term < c.log.Term() && c.forgottenBefore().Less(number):
		return mail.ErrMayBeLost
	}
	return mail.ErrNoSuchID
}

// forgottenBefore returns the number below which outcomes may have been forgotten.
func (c *catalog) forgottenBefore() (number mark.Mark) {
	if c.o.ledger.finals.Len() >= c.log.Memory() {
		number = c.o.ledger.finals.number(0)
	}
	return number
}

// mayLackKeys reports whether a keyed letter that the node should still remember may have been lost.
func (c *catalog) mayLackKeys() bool { return c.forgottenBefore().Term < c.log.Term() }

// findOrWrite is find for a letter that may have been lost while its alert was not. The alert would write it again, so
// it does that now, and the letter is not called unknown.
func (c *catalog) findOrWrite(now time.Duration, id string) (*message, error) {
	c.o.held.answerAsked(now, id)
	m, err := c.find(id)
	if err != mail.ErrMayBeLost {
		return m, err
	}
	if c.o.author.WriteLost(now, c.o.disowned.letterID(id).tag.Key()) != nil {
		return nil, mail.ErrNoSuchIDYet
	}
	return c.find(id)
}
