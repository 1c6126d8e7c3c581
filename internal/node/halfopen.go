package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
)

// Whole is [state.Store.Whole]. It fails while the mail is closed too.
func (n *Node) Whole(now time.Duration) error {
	tables, err := n.State(now)
	if err != nil {
		return err
	}
	return tables.Whole(now)
}

// Dormant is [state.Store.Dormant]. It is empty while the mail is closed.
func (n *Node) Dormant(now time.Duration, prefix state.Key) []state.Row {
	if tables, err := n.State(now); err == nil {
		return tables.Dormant(prefix)
	}
	return nil
}

// BeforeLoss is [state.Store.BeforeLoss]. It finds nothing while the mail is closed.
func (n *Node) BeforeLoss(now time.Duration, key state.Key) (_ state.Row, found bool) {
	if tables, err := n.State(now); err == nil {
		return tables.BeforeLoss(key)
	}
	return state.Row{}, false
}

// KeyStamp returns a text that shows an idempotency key to be no older than this call. A half-open node takes only such keys.
func (n *Node) KeyStamp(now time.Duration) (string, error) { return n.mail.KeyStamp(now) }

// TakeAbandoned is [mailbox.Box.TakeAbandoned].
func (n *Node) TakeAbandoned() map[mail.Tray][]mail.Message { return n.mail.TakeAbandoned() }

// Unnoted is [mailbox.Box.Unnoted].
func (n *Node) Unnoted() []mail.Message { return n.mail.Unnoted() }

// Pausing is [mailbox.Box.Pausing].
func (n *Node) Pausing() bool { return n.mail.Pausing() }
