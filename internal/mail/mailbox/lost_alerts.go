package mailbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail"
)

// MayLackAlerts reports whether one that was lost with a disk may yet come back.
func (b *Box) MayLackAlerts() bool { return b.alerts != nil && b.alerts.MayLackAlerts() }

// MayHaveLostAlert reports whether an id may be that of a letter of such an alert.
func (b *Box) MayHaveLostAlert(id string) bool { return b.MayLackAlerts() && b.alerts.LacksLetter(id) }

// IsOwnAlert reports whether a message of the inbox is from an alert whose list has the node's own name.
func (b *Box) IsOwnAlert(id string) bool { return b.alerts != nil && b.alerts.IsToSelf(id) }

// AlertTraces returns what is left of the latest alerts that it has forgotten.
func (b *Box) AlertTraces(now time.Duration) ([]mail.AlertTrace, error) {
	if b.alerts == nil {
		return nil, b.log.Closed(now)
	}
	return b.alerts.Traces(now), nil
}
