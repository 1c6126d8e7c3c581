package outbox

import (
	"fmt"
	"iter"
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mesh/relay"
)

// One person's part of the outbox, and of the allowance of urgent mail.
const (
	authorLetters = 256
	authorBytes   = 1 << 20
	overdueBytes  = 256 // stands for the memory of a letter that has no body any more
	authorBurst   = urgentBurst / 8
	authorGap     = urgentGap * 8
)

// admitAuthor is admit, with the limits on one person.
func (o *Outbox) admitAuthor(now time.Duration, offer *mail.Offer) error {
	if offer.To == o.name && offer.Person != "" && !o.Inbox.RoomFor(now, offer.Fields) {
		return &mail.Busy{Cause: "the inbox of " + offer.Person + " is full", RetryAfter: retryWhenFull}
	}
	if offer.Author == 0 {
		return o.admit(now, offer)
	}
	letters, bytes := 0, offer.Size()
	for m := range o.writtenBy(offer.Author) {
		if m.pending() {
			letters, bytes = letters+1, bytes+m.size
		} else {
			bytes += overdueBytes
		}
	}
	if letters >= authorLetters || bytes > authorBytes {
		return &mail.Busy{Cause: "too much of this person's mail is waiting", RetryAfter: retryWhenFull}
	}
	allowance := o.authors[offer.Author]
	if pieces := letter.Count(offer.Size()); !offer.Urgent {
		return o.admit(now, offer)
	} else if pieces > authorBurst {
		return fmt.Errorf("%w: a person's urgent message can have about 12 kB", mail.ErrBadOffer)
	} else if wait := allowance.Take(now, pieces, authorBurst, authorGap); wait > 0 {
		return &mail.Busy{Cause: "this person's allowance of urgent mail is used up", RetryAfter: (wait + time.Second - 1).Truncate(time.Second)}
	}
	err := o.admit(now, offer)
	if err == nil {
		if o.authors == nil {
			o.authors = map[mail.Tray]relay.Bucket{}
		}
		o.authors[offer.Author] = allowance
	}
	return err
}

// writtenBy yields a person's letters that are not settled, oldest first.
func (o *Outbox) writtenBy(author mail.Tray) iter.Seq[*message] {
	return func(yield func(*message) bool) {
		for _, m := range o.unsettled {
			if m.unsettled != nil && m.tag.Author() == author && !yield(m) {
				return
			}
		}
	}
}

// DescribeTray fills in the outbox's part of a person's status.
func (o *Outbox) DescribeTray(now time.Duration, author mail.Tray, s *mail.TrayStatus) {
	for m := range o.writtenBy(author) {
		if m.pending() {
			s.Pending, s.Oldest = s.Pending+1, max(s.Oldest, o.log.Clock(now)-m.accepted)
		} else {
			s.Unconfirmed++
		}
	}
}

// cancelShutOut cancels the letters for a person whose tray has long been full, since all later mail waits behind them.
func (q *queue) cancelShutOut(now time.Duration, first *message) {
	if first == nil || first.unsettled == nil || first.chain != &q.open || !first.trailer.Personal() {
		return
	}
	var hers []*message
	for m, person := first, first.trailer.Fields().Person; m != nil; m = m.after {
		if m.trailer.Personal() && m.trailer.Fields().Person == person {
			hers = append(hers, m)
		}
	}
	for _, m := range hers {
		q.o.lapse(now, m)
	}
}
