package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mailbox"
)

// SetScribe is [mailbox.Box.SetScribe].
func (n *Node) SetScribe(s mailbox.Scribe) { n.mail.SetScribe(s) }

// Envelope is [mailbox.Box.Envelope].
func (n *Node) Envelope(now time.Duration, e mail.Entry) (_ mail.Message, found bool) {
	return n.mail.Envelope(now, e)
}

// Overdue is [mailbox.Box.Overdue].
func (n *Node) Overdue() bool { return n.mail.Overdue() }
