package conversation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// copyBatch is the most messages in one write.
	copyBatch  = 32
	retryPause = time.Second
)

// Follow enters arrivals and outcomes until ctx ends. It sleeps while there are none, or no conversations are kept.
func (b *Book) Follow(ctx context.Context) {
	for ctx.Err() == nil {
		var arrived, settled <-chan struct{}
		var again <-chan time.Time
		b.mu.Lock()
		grown, kept := b.grown, b.kept
		b.mu.Unlock()
		if kept {
			arrived, settled = b.mailbox.InboxGrowth(), b.mailbox.OutcomeGrowth()
			if errors.Join(b.copyInbox(), b.copyOutcomes()) != nil {
				again, grown = time.After(retryPause), nil
			}
		}
		select {
		case <-ctx.Done():
		case <-again:
		case <-grown:
		case <-arrived:
		case <-settled:
		}
	}
}

func (b *Book) copyInbox() error {
	for {
		if more, err := b.copySome(); !more || err != nil {
			return err
		}
	}
}

func (b *Book) copySome() (more bool, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.kept || b.full() {
		return false, nil
	}
	messages, cursor, err := b.mailbox.Inbox(cmp.Or(b.inbox, b.erasedTo), copyBatch)
	if errors.Is(err, mail.ErrBadCursor) && b.inbox+b.erasedTo != "" { // the file is from another node
		b.inbox, b.erasedTo = "", ""
		return true, nil
	}
	if err != nil {
		return false, err
	}
	if len(messages) == 0 {
		return false, nil
	}
	var lines []line
	for _, m := range messages {
		l := line{Entry: client.Entry{
			Kind: client.EntryReceived, ID: m.ID, With: string(m.From), Body: m.Body, At: now().Add(-m.Age.Truncate(time.Second)), Urgent: m.Urgent,
			DelayS: int(m.Age.Seconds()),
		}}
		if !b.isUnread(l) { // or it is there from before the cursor was lost
			lines = append(lines, l)
		}
	}
	return len(messages) == copyBatch, b.write(append(lines, copiedTo(cursor))...)
}

func (b *Book) copyOutcomes() (err error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var lines []line
	for id, reason := range b.open {
		outcome, failure := b.mailbox.Sent(id)
		if errors.Is(failure, mail.ErrNoSuchID) {
			outcome = mail.Outcome{State: mail.Failed, Reason: mail.Unknown}
		} else if failure != nil {
			err = failure
			continue
		}
		if outcome.State == mail.Delivered || client.Reason(outcome.Reason) != reason {
			lines = append(lines, line{Entry: client.Entry{
				Kind: client.EntryOutcome, ID: id, At: now(), State: client.State(outcome.State), Reason: client.Reason(outcome.Reason),
			}})
		}
	}
	if len(lines) > 0 {
		return errors.Join(err, b.write(lines...))
	}
	return err
}
