package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/inbox"
)

// A Tray is one part of the inbox. Its methods are those of [Box].
type Tray struct {
	box  *Box
	tray mail.Tray
}

// Tray costs nothing.
func (b *Box) Tray(tray mail.Tray) Tray { return Tray{b, tray} }

type trayDesk interface {
	Entries
	Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error)
}

func (t Tray) desk() trayDesk {
	if t.tray == mail.OwnTray || t.box.desk == nil {
		return t.box
	}
	t.box.wake()
	return ownDesk{t.box.outbox, t.box, t.tray} // an archive has only plain mail
}

// Inbox is for the node's own programs, which know a repeat by its id. Unlike [Tray.InboxOnce], it goes on from a [mail.LostPlace] by itself.
func (t Tray) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	return mail.GoOn(after, func(after string) ([]mail.Message, string, error) { return t.InboxOnce(now, after, limit) })
}

// InboxInAnyOrder is Inbox for a program that only notifies, or goes by each message's turn. A half-open node holds no new mail
// back from it, so a sender's earlier mail can come later.
func (t Tray) InboxInAnyOrder(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	if in := t.box.inbox; in != nil {
		defer in.IgnoreOrder()()
	}
	return t.Inbox(now, after, limit)
}

// Passed is [Box.Passed].
func (t Tray) Passed(now time.Duration, cursors []string) ([]mail.Entry, error) {
	return t.desk().Passed(now, cursors)
}

// Join is [Box.Join].
func (t Tray) Join(now time.Duration, a, b string) (string, error) { return t.desk().Join(now, a, b) }

// Backlog is [Box.Backlog].
func (t Tray) Backlog(now time.Duration, cursor string) (mail.Backlog, error) {
	return t.desk().Backlog(now, cursor)
}

// Empty reports whether a tray other than the node's own has no entry, or the box is closed.
func (t Tray) Empty() bool { return t.box.inbox == nil || t.box.inbox.DescribeTray(t.tray).Unread == 0 }

// Used is the part of its share that a person's tray takes.
func (t Tray) Used() float64 {
	if t.box.inbox == nil {
		return 0
	}
	return t.box.inbox.DescribeTray(t.tray).InboxUsed
}

// Watch returns a test of whether a person's tray may since have got more to show.
func (t Tray) Watch() (mayHaveGrown func() bool) {
	before := t.stamp()
	return func() bool { return before == inbox.Stamp{} || before != t.stamp() }
}

func (t Tray) stamp() inbox.Stamp {
	if t.box.inbox == nil {
		return inbox.Stamp{}
	}
	return t.box.inbox.Stamp(t.tray)
}

// Status describes a person's mail. A closed box has none.
func (t Tray) Status(now time.Duration) (s mail.TrayStatus) {
	if t.box.inbox != nil {
		s = t.box.inbox.DescribeTray(t.tray)
		t.box.outbox.DescribeTray(now, t.tray, &s)
	}
	return s
}
