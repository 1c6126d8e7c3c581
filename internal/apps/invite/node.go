package invite

import (
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// A Node has a porter's rows and mail. All its methods but Letters are those of [node.Node].
type Node interface {
	Rows(now time.Duration, prefix state.Key) ([]state.Row, error)
	Commit(now time.Duration, c state.Change, done func(error))
	CommitAndSend(now time.Duration, c state.Change, offer mail.Offer, done func(mail.Accepted, error))
	IDOf(now time.Duration, offer mail.Offer) (string, error)
	Sent(now time.Duration, id string) (mail.Outcome, error)
	Cancel(now time.Duration, id string, done func(mail.Outcome, error))
	LastGiveUp() uint64
	Role(identity.Name) (_ identity.Role, is bool)
	// Letters returns the oldest in the porter's tray, for a caller who frees them in this event.
	Letters(now time.Duration) ([]mail.Message, error)
}

// On returns the Node of a real one.
func On(n *node.Node) Node { return onNode{n} }

type onNode struct{ *node.Node }

// Rows refuses while the node is half open, since a friend that has yet to answer may know how any invitation has ended.
func (n onNode) Rows(now time.Duration, prefix state.Key) ([]state.Row, error) {
	if err := n.Whole(now); err != nil {
		return nil, err
	}
	return n.Node.Rows(now, prefix)
}

func (n onNode) Letters(now time.Duration) ([]mail.Message, error) {
	const most = 128 // that one change frees for sure
	tray := n.Tray(mail.PorterTray)
	if tray.Empty() { // a look would make the inbox hurry for a reader
		return nil, nil
	}
	readers.Of(n.Node).Upgrade(now)
	letters, _, err := tray.Inbox(now, "", most)
	return letters, err
}
