package conversation

import (
	"context"
	"fmt"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

// Cancel passes on a cancel, and enters it if the message is one of the book's that is still pending.
func (b *Book) Cancel(id string) (mail.Outcome, error) {
	b.mu.Lock()
	reason, open := b.open[id]
	b.mu.Unlock()
	outcome, err := b.mailbox.Cancel(id)
	if err == nil && open && reason == "" {
		b.enter(cancelled(id)) // without it the outcome is still true, and the page shows the trouble
	}
	return outcome, err
}

// Unsay cancels an offer to Say whose answer was lost, and never sends it. If the node did not take it, the error
// is mail.ErrNoSuchID. If it did, the message is entered, since Say may have been cut off before that.
func (b *Book) Unsay(offer mail.Offer) (mail.Outcome, error) {
	if offer.IdempotencyKey == "" {
		return mail.Outcome{}, fmt.Errorf("%w: only its idempotency key can name it", mail.ErrBadOffer)
	}
	id, err := b.mailbox.IDOf(offer)
	if err != nil {
		return mail.Outcome{}, err
	}
	outcome, err := b.mailbox.Cancel(id)
	if err == nil && b.enter(sent(id, offer), cancelled(id)) != nil {
		err = context.Canceled
	}
	return outcome, err
}

func cancelled(id string) line {
	return line{Entry: client.Entry{Kind: client.EntryCancel, ID: id, At: now()}}
}
