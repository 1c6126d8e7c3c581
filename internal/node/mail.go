package node

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// A cursor can show that the node's disk is old. So even the calls that only read are events, and Advance follows them.

// Send offers a message. It calls done exactly once, perhaps before it returns. It keeps the body.
func (n *Node) Send(now time.Duration, offer mail.Offer, done func(mail.Accepted, error)) {
	if friend := n.relay.Links.Find(offer.To.ID()); friend != nil {
		friend.Want()
	}
	n.mail.Send(now, offer, done)
}

// Sent returns the state of a message that this node accepted.
func (n *Node) Sent(now time.Duration, id string) (mail.Outcome, error) { return n.mail.Sent(now, id) }

// Unshown reports whether a message has an outcome that Sent does not give yet.
func (n *Node) Unshown(id string) bool { return n.mail.Unshown(id) }

// AfterWaiting runs reads again for a call that has had [mail.ErrLapseUnstored], and has waited so long since it began.
func (n *Node) AfterWaiting(waited time.Duration, read func()) { n.mail.AfterWaiting(waited, read) }

// Cancel moves a message's deadline to now. It calls done exactly once.
func (n *Node) Cancel(now time.Duration, id string, done func(mail.Outcome, error)) {
	n.mail.Cancel(now, id, done)
}

// IDOf returns the id that an offer with an idempotency key has, if it is ever accepted.
func (n *Node) IDOf(now time.Duration, offer mail.Offer) (string, error) {
	return n.mail.IDOf(now, offer)
}

// Outcomes returns at most limit changes of state after the cursor ("" for the start), and the cursor to go on from.
func (n *Node) Outcomes(now time.Duration, after string, limit int) ([]mail.Outcome, string, error) {
	return n.mail.Outcomes(now, after, limit)
}

// Outbox is like Outcomes, for the messages that are not settled.
func (n *Node) Outbox(now time.Duration, after string, limit int) ([]mail.Waiting, string, error) {
	return n.mail.Outbox(now, after, limit)
}

// Inbox is like Outcomes, for the messages that are not acknowledged.
func (n *Node) Inbox(now time.Duration, after string, limit int) ([]mail.Message, string, error) {
	return n.mail.Inbox(now, after, limit)
}

// InboxHeldOff reports whether there are messages that Inbox lists only a moment after it is first called.
func (n *Node) InboxHeldOff() bool { return n.mail.InboxHeldOff() }

// Ack frees the messages up to a cursor. It calls done exactly once.
func (n *Node) Ack(now time.Duration, cursor string, done func(error)) { n.mail.Ack(now, cursor, done) }

// GiveUp lets a node that is behind do without a friend that it waits for.
func (n *Node) GiveUp(now time.Duration, friend identity.Name) error {
	return n.mail.GiveUp(now, friend)
}

// Uncopied reports whether something may have been confirmed of which no friend has a copy or a mark.
func (n *Node) Uncopied() bool { return n.mail.Uncopied() }

// Confirmations shows how many copies the writes of clients' calls have had.
func (n *Node) Confirmations() mail.Confirmations { return n.mail.Confirmations() }

// End says where the log ends, for a node that takes no further event. It is empty if friends may not know of all.
func (n *Node) End() string { return n.mail.End() }

// Holders names the friends, present and former, that may hold the node's mail. The driver saves it for [disk.Origin].
func (n *Node) Holders() string { return n.mail.Holders() }

// Restored reports whether it is catching up with settings that may lack a friend.
func (n *Node) Restored() bool { return n.mail.Restored() }

// SafeAlone reports whether Uncopied is true of mail that has come, with no call from a client.
func (n *Node) SafeAlone() bool { return n.mail.SafeAlone() }

// Stopping comes before an orderly stop. The write that the next Advance begins, if any, should be waited for.
func (n *Node) Stopping(now time.Duration) { n.mail.Stopping(now) }

// HalfOpen reports whether new mail flows while a catch-up still waits for some friend.
func (n *Node) HalfOpen() bool { return n.mail.HalfOpen() }
