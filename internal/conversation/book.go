// Package conversation keeps what a node's page shows: a copy of the mail that arrives, and of what is sent from the
// page. The mailbox forgets both, and a browser would keep them for only one device.
//
// A Book is an ordinary reader of the inbox, and never acknowledges mail. It never drops a message that no page has shown:
// when those fill it, it stops copying, and newer mail waits in the inbox.
package conversation

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/mail"
)

const (
	fileName = "conversations.jsonl"
	// maxOpen is the most sent messages whose state can still change.
	maxOpen = 1000
	// maxUnread bytes of messages that no page has shown stop the copying.
	maxUnread = 8 << 20
	// The rest of the file is history. Past maxHistory bytes, it is cut to its newer half.
	maxHistory = 8 << 20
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

	// InboxGrowth and OutcomeGrowth return a channel that is closed when there may next be more to read.
	InboxGrowth() <-chan struct{}
	OutcomeGrowth() <-chan struct{}
}

// A Book is one node's conversations. They are kept for as long as its file exists. It is safe for concurrent use.
type Book struct {
	mailbox    Mailbox
	file       file
	erasedFile string

	mu      sync.Mutex // guards the rest, and the file
	kept    bool
	edition string // new whenever an offset may have changed its meaning
	grown   chan struct{}
	contents
	erasedTo string // copying never begins before this cursor
	trouble  error  // why the latest write failed
}

// contents are what the book knows of its file.
type contents struct {
	size        int64
	inbox       string                   // all before this cursor is in the file, or has been shown, or was freed by a program
	open        map[string]client.Reason // sent messages whose state can still change
	unread      map[messageKey]int32     // the size of each one's line
	unreadBytes int64
	damaged     bool
}

// A messageKey takes less memory than a name and an id.
type messageKey uint64

var keySeed = maphash.MakeSeed()

func keyOf(with, id string) messageKey {
	return messageKey(maphash.Comparable(keySeed, [2]string{with, id}))
}

// Open returns the book in a node's data folder. One that cannot be read does not stop the node: Read says why.
func Open(dir string, mailbox Mailbox) *Book {
	b := &Book{mailbox: mailbox, file: file(filepath.Join(dir, fileName)), erasedFile: filepath.Join(dir, erasedFileName), grown: make(chan struct{})}
	b.erasedTo, _ = folder.ReadText(b.erasedFile) // without it, nothing is hidden
	b.mend()
	return b
}

func (b *Book) reset(kept bool) {
	b.kept, b.edition, b.trouble = kept, rand.Text(), nil
	b.contents = contents{open: map[string]client.Reason{}, unread: map[messageKey]int32{}}
	b.grew()
}

// load reads the file. A cursor does not count past damage, so what that cost is copied again if the inbox still has it.
func (b *Book) load() {
	b.reset(true)
	err := b.file.scan(0, func(l line) bool {
		if b.damaged = b.damaged || l.damaged; b.damaged && l.Copied != "" {
			l.Copied, b.inbox = "", ""
		}
		b.note(l)
		return true
	})
	b.kept = !errors.Is(err, fs.ErrNotExist)
}

// mend reads the file, and writes it afresh if it is damaged or has too much history.
func (b *Book) mend() {
	b.load()
	excess := b.size - b.unreadBytes - maxHistory
	if excess > 0 {
		excess += maxHistory / 2
	} else if !b.damaged {
		return
	}
	if b.trouble = b.file.rewrite(excess, b.inbox, b.isUnread, func(line) bool { return false }); b.trouble == nil {
		b.load()
	}
}

func (b *Book) isUnread(l line) bool {
	_, unread := b.unread[keyOf(l.With, l.ID)]
	return unread && l.Kind == client.EntryReceived
}

// note takes account of a line that is on disk.
func (b *Book) note(l line) {
	if b.size += l.size; l.Copied != "" {
		b.inbox = l.Copied
	}
	for _, id := range l.ShownIDs {
		b.unreadBytes -= int64(b.unread[keyOf(l.With, id)])
		delete(b.unread, keyOf(l.With, id))
	}
	switch {
	case l.Kind == client.EntryReceived && !l.Shown:
		b.unread[keyOf(l.With, l.ID)] += int32(l.size)
		b.unreadBytes += l.size
	case l.Kind == client.EntrySent, l.State == client.Pending, l.Reason == client.Unconfirmed:
		b.open[l.ID] = l.Reason
	case l.Kind == client.EntryOutcome:
		delete(b.open, l.ID)
	}
}

func (b *Book) write(lines ...line) error {
	defer b.grew()
	if b.trouble = b.file.append(lines); b.trouble != nil {
		return b.trouble
	}
	for _, l := range lines {
		b.note(l)
	}
	if b.size-b.unreadBytes > maxHistory {
		b.mend()
	}
	return nil
}

// MarkRead says that a page has shown these messages from one node, so that they may go when they are old.
func (b *Book) MarkRead(with string, ids []string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	ids = slices.DeleteFunc(ids, func(id string) bool { _, unread := b.unread[keyOf(with, id)]; return !unread })
	if len(ids) > 0 && b.write(line{Entry: client.Entry{Kind: kindNote, With: with}, ShownIDs: ids}) != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, b.trouble)
	}
	return nil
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

// Begin starts to keep conversations, from the oldest message that is neither acknowledged nor erased.
func (b *Book) Begin() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept {
		return nil
	}
	if err := b.file.create(); err != nil {
		return fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	b.reset(true)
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
	page, damaged, err := b.read(after)
	if damaged && !b.damaged {
		b.mend()
		page, _, err = b.read("")
	}
	return page, err
}

func (b *Book) read(after string) (page client.ConversationPage, damaged bool, _ error) {
	digits, known := strings.CutPrefix(after, b.edition+".")
	from, err := strconv.ParseUint(digits, 10, 63)
	page = client.ConversationPage{
		Kept: b.kept, Afresh: !known || err != nil, Entries: []client.Entry{}, InboxCursor: cmp.Or(b.inbox, b.erasedTo), Unread: len(b.unread), Full: b.full(),
	}
	if page.Afresh {
		from = 0
	}
	if b.trouble != nil {
		page.Trouble = b.trouble.Error()
	}
	offset := int64(from)
	if b.kept {
		err := b.file.scan(offset, func(l line) bool {
			if page.More = offset-int64(from) >= pageBytes; page.More {
				return false
			}
			if offset, damaged = offset+l.size, damaged || l.damaged; l.Kind != kindNote {
				l.Unread = b.isUnread(l)
				page.Entries = append(page.Entries, l.Entry)
			} else if len(l.ShownIDs) > 0 {
				page.Entries = append(page.Entries, client.Entry{Kind: client.EntryRead, With: l.With, IDs: l.ShownIDs})
			}
			return true
		})
		if err != nil {
			return page, false, fmt.Errorf("the conversations cannot be read: %w", err)
		}
	}
	page.Cursor = fmt.Sprint(b.edition, ".", offset)
	return page, damaged, nil
}

func (b *Book) full() bool { return b.unreadBytes >= maxUnread }

func now() time.Time { return time.Now().UTC().Truncate(time.Second) }
