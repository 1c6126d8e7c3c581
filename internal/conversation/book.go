// Package conversation keeps what a node's page shows: a copy of the mail that arrives, and of what is sent from the
// page. The mailbox forgets both, and a browser would keep them for only one device.
//
// A Book never acknowledges mail of its own accord, so a program that reads the inbox misses nothing. And it copies
// mail before a program can acknowledge it, so the page misses nothing either.
package conversation

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

const (
	fileName = "conversations.jsonl"
	// maxOpen is the most sent messages whose state can still change.
	maxOpen = 1000
	// pageBytes of the file end a page.
	pageBytes = 256 << 10
)

// ErrNotKept refuses a message for a node that keeps no conversations.
var ErrNotKept = errors.New("this node does not keep conversations")

// A Mailbox is a node's mail. Its methods are safe for concurrent use.
type Mailbox interface {
	Send(mail.Offer) (mail.Accepted, error)
	Sent(id string) (mail.Outcome, error)
	Cancel(id string) (mail.Outcome, error)
	// IDOf is the id that an offer with an idempotency key has, if it is ever accepted.
	IDOf(mail.Offer) (string, error)
	Inbox(after string, limit int) ([]mail.Message, string, error)
	Ack(cursor string) error

	// InboxGrowth and OutcomeGrowth return a channel that is closed when there may next be more to read.
	InboxGrowth() <-chan struct{}
	OutcomeGrowth() <-chan struct{}
}

// A Book is one node's conversations. They are kept for as long as its file exists. It is safe for concurrent use.
type Book struct {
	mailbox Mailbox
	file    file

	mu      sync.Mutex // guards the rest, and the file
	kept    bool
	edition string // new whenever an offset may have changed its meaning
	grown   chan struct{}
	inbox   string                   // how far the inbox has been copied
	open    map[string]client.Reason // sent messages whose state can still change
	missed  bool                     // mail was acknowledged that could not be copied
	trouble error                    // why the latest write failed
}

// Open returns the book in a node's data folder. One that cannot be read does not stop the node: Read says why.
func Open(dir string, mailbox Mailbox) *Book {
	b := &Book{mailbox: mailbox, file: file(filepath.Join(dir, fileName)), grown: make(chan struct{})}
	b.reset(true)
	err := b.file.scan(0, func(l line, _ int64) bool { b.note(l); return true })
	b.kept = !errors.Is(err, fs.ErrNotExist)
	return b
}

func (b *Book) reset(kept bool) {
	b.kept, b.edition, b.open = kept, rand.Text(), map[string]client.Reason{}
	b.inbox, b.missed, b.trouble = "", false, nil
	b.grew()
}

// note takes account of a line that is on disk.
func (b *Book) note(l line) {
	if l.Inbox != "" {
		b.inbox = l.Inbox
	}
	switch {
	case l.Kind == client.EntrySent, l.State == client.Pending, l.Reason == client.Unconfirmed:
		b.open[l.ID] = l.Reason
	case l.Kind == client.EntryOutcome:
		delete(b.open, l.ID)
	}
}

func (b *Book) write(lines ...line) error {
	if b.missed {
		lines = append([]line{gap}, lines...)
	}
	size, err := b.file.append(lines)
	if err == nil {
		b.missed = false
		for _, l := range lines {
			b.note(l)
		}
		if size > maxFile {
			b.edition, err = rand.Text(), b.file.trim(b.inbox)
		}
	}
	b.trouble = err
	b.grew()
	return err
}

func (b *Book) grew() {
	close(b.grown)
	b.grown = make(chan struct{})
}

// Growth returns a channel that is closed when Read may next say something new.
func (b *Book) Growth() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.grown
}

// Begin starts to keep conversations, from the oldest message that is not acknowledged.
func (b *Book) Begin() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept {
		return nil
	}
	if err := b.file.replace(nil); err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	b.reset(true)
	return nil
}

// Erase removes the conversations, and stops keeping them. It leaves the mailbox as it is.
func (b *Book) Erase() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.file.remove(); err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	b.reset(false)
	return nil
}

// Say sends a message and enters it. If it is sent but not entered, the error is context.Canceled, as for a call
// that was cut off: a repeat with the same idempotency key finishes the job.
func (b *Book) Say(offer mail.Offer) (accepted mail.Accepted, err error) {
	b.mu.Lock()
	kept, open := b.kept, len(b.open)
	b.mu.Unlock()
	if !kept {
		return accepted, ErrNotKept
	}
	if open >= maxOpen {
		return accepted, &mail.Busy{Cause: fmt.Sprintf("%d messages from the page are still waiting", open), RetryAfter: 10 * time.Second}
	}
	accepted, err = b.mailbox.Send(offer)
	if err == nil && b.enter(sent(accepted.ID, offer)) != nil {
		err = context.Canceled
	}
	return accepted, err
}

func sent(id string, offer mail.Offer) line {
	return line{Entry: client.Entry{
		Kind: client.EntrySent, ID: id, With: string(offer.To), Body: offer.Body, At: now(), Key: offer.IdempotencyKey, Urgent: offer.Urgent,
	}}
}

// enter writes lines, unless the conversations have been erased meanwhile.
func (b *Book) enter(lines ...line) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.kept {
		return nil
	}
	return b.write(lines...)
}

// Read returns entries after a cursor. With any cursor that is not of this edition, it begins at the oldest.
func (b *Book) Read(after string) (client.ConversationPage, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	digits, known := strings.CutPrefix(after, b.edition+".")
	from, err := strconv.ParseUint(digits, 10, 31)
	page := client.ConversationPage{Kept: b.kept, Afresh: !known || err != nil, Entries: []client.Entry{}, InboxCursor: b.inbox}
	if page.Afresh {
		from = 0
	}
	if b.trouble != nil {
		page.Trouble = b.trouble.Error()
	}
	offset := int64(from)
	if b.kept {
		err := b.file.scan(offset, func(l line, next int64) bool {
			if page.More = offset-int64(from) >= pageBytes; !page.More {
				page.Entries, offset = append(page.Entries, l.Entry), next
			}
			return !page.More
		})
		if err != nil {
			return page, fmt.Errorf("the conversations cannot be read: %w", err)
		}
	}
	page.Cursor = fmt.Sprint(b.edition, ".", offset)
	return page, nil
}

func now() time.Time { return time.Now().UTC().Truncate(time.Second) }
