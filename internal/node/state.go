package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/mark"
	"harborline.example/voltmesh/internal/state"
)

// State returns the applications' tables, unless the mail is closed. They are good only for this event.
func (n *Node) State(now time.Duration) (*state.Store, error) { return n.mail.State(now) }

// HasState reports whether State would give those tables, or nil. It is no event.
func (n *Node) HasState(tables *state.Store) bool { return n.mail.HasState(tables) }

// Row is [state.Store.Get].
func (n *Node) Row(now time.Duration, key state.Key) (_ state.Row, found bool, _ error) {
	tables, err := n.State(now)
	if err != nil {
		return state.Row{}, false, err
	}
	return tables.Get(key)
}

// Rows returns all those whose names begin with that of a key, in order.
func (n *Node) Rows(now time.Duration, prefix state.Key) (all []state.Row, _ error) {
	tables, err := n.State(now)
	if err != nil {
		return nil, err
	}
	for row, err := range tables.Scan(prefix, "") {
		if err != nil {
			return nil, err
		}
		all = append(all, row)
	}
	return all, nil
}

// Hides is [state.Store.Hides]. It is false while the mail is closed.
func (n *Node) Hides(now time.Duration, key state.Key, born mark.Mark) bool {
	tables, err := n.State(now)
	return err == nil && tables.Hides(key, born)
}

// Commit is [state.Store.Commit].
func (n *Node) Commit(now time.Duration, c state.Change, done func(error)) {
	if tables, err := n.State(now); err != nil {
		done(err)
	} else {
		tables.Commit(now, c, done)
	}
}

// CommitAndSend is [state.Store.Send].
func (n *Node) CommitAndSend(now time.Duration, c state.Change, offer mail.Offer, done func(mail.Accepted, error)) {
	if tables, err := n.State(now); err != nil {
		done(mail.Accepted{}, err)
	} else {
		tables.Send(now, c, offer, done)
	}
}

// Check returns an invariant that does not hold, which only a bug can cause. The simulator's searches call it after each event.
func (n *Node) Check() error { return n.mail.Check() }
