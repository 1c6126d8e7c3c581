package conversation

import (
	"context"
	"errors"
	"fmt"
	"slices"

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

// maxUnsaid is far more than the calls that can be under way.
const maxUnsaid = 4096

// Unsay cancels an offer to Say whose answer was lost, and never sends it. If the node did not take it, the error
// is mail.ErrNoSuchID, and Say refuses it from then on. If it did, the message is entered, since Say may have been cut off before that.
// After a lost disk the node knows that it did not take it only if the first offer came after a later cursor.
func (b *Book) Unsay(offer mail.Offer, after string) (mail.Outcome, error) {
	if offer.IdempotencyKey == "" {
		return mail.Outcome{}, fmt.Errorf("%w: only its idempotency key can name it", mail.ErrBadOffer)
	}
	id, err := b.mailbox.IDOf(offer)
	if err != nil {
		return mail.Outcome{}, err
	}
	lines := sent(id, offer)
	if before, err := b.mailbox.Sent(id); err != nil || before.State != mail.Failed { // or it ran out of time by itself
		lines = append(lines, cancelled(id))
	}
	outcome, err := b.mailbox.Cancel(id)
	if errors.Is(err, mail.ErrNoSuchID) {
		outcome, err = b.forestall(id, offer)
	}
	if errors.Is(err, mail.ErrMayBeLost) && b.keptDiskSince(after) {
		err = mail.ErrNoSuchID
	}
	if outcome, err = mail.WithoutRecord(id, outcome, err); err == nil && b.enter(lines...) != nil {
		err = context.Canceled
	}
	return outcome, err
}

// forestall waits for the offers that the mailbox holds, and cancels again. If it still finds nothing, it shuts out the
// offer, which may yet be in a socket. Memory is enough for that, since a restart breaks every connection.
func (b *Book) forestall(id string, offer mail.Offer) (mail.Outcome, error) {
	b.offering.Lock()
	defer b.offering.Unlock()
	outcome, err := b.mailbox.Cancel(id)
	if errors.Is(err, mail.ErrNoSuchID) {
		b.unsaid = append(b.unsaid[max(0, len(b.unsaid)+1-maxUnsaid):], offerKey(offer))
	}
	return outcome, err
}

func (b *Book) offer(offer mail.Offer) (mail.Accepted, error) {
	b.offering.RLock()
	defer b.offering.RUnlock()
	if len(b.unsaid) > 0 && slices.Contains(b.unsaid, offerKey(offer)) {
		return mail.Accepted{}, fmt.Errorf("%w, which was cancelled", mail.ErrKeyReused)
	}
	return b.mailbox.Send(offer)
}

func offerKey(o mail.Offer) messageKey {
	return keyOf(mail.Address(o.Person, o.To), fmt.Sprint(len(o.IdempotencyKey), " ", o.IdempotencyKey, string(o.Body)))
}

func cancelled(id string) line {
	return line{Entry: client.Entry{Kind: client.EntryCancel, ID: id, At: now()}}
}
