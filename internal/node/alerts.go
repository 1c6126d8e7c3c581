package node

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// StartAlert accepts one message to a list of names. It calls done exactly once. It keeps the body.
func (n *Node) StartAlert(now time.Duration, alert mail.Alert, done func(mail.AlertState, error)) {
	n.mail.StartAlert(now, alert, done)
}

// CancelAlert ends an alert for all its names, and answers with the counts that it had. It calls done exactly once.
func (n *Node) CancelAlert(now time.Duration, id string, done func(mail.AlertState, error)) {
	n.mail.CancelAlert(now, id, done)
}

// Alert returns an alert with its recipients.
func (n *Node) Alert(now time.Duration, id string) (mail.AlertState, error) {
	return n.mail.Alert(now, id)
}

// Alerts returns those that are remembered, without their recipients, oldest first.
func (n *Node) Alerts(now time.Duration) ([]mail.AlertState, error) { return n.mail.Alerts(now) }

// ImportAlert brings an old alert into the log once that is open. It calls done once at most.
func (n *Node) ImportAlert(now time.Duration, alert mail.OldAlert, done func(error)) {
	n.mail.ImportAlert(now, alert, done)
}

// MayLackAlerts reports whether one that was lost with a disk may yet come back.
func (n *Node) MayLackAlerts() bool { return n.mail.MayLackAlerts() }

// MayHaveLostAlert reports whether an id may be that of a letter of such an alert.
func (n *Node) MayHaveLostAlert(id string) bool { return n.mail.MayHaveLostAlert(id) }

// IsOwnAlert reports whether a message of the inbox is from an alert whose list has the node's own name.
func (n *Node) IsOwnAlert(id string) bool { return n.mail.IsOwnAlert(id) }

// AlertTraces returns what is left of the latest alerts that it has forgotten.
func (n *Node) AlertTraces(now time.Duration) ([]mail.AlertTrace, error) {
	return n.mail.AlertTraces(now)
}
