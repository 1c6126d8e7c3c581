package mailbox

import (
	"slices"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// StartAlert accepts one message to a list of names. It calls done exactly once, perhaps before it returns.
func (b *Box) StartAlert(now time.Duration, alert mail.Alert, done func(mail.AlertState, error)) {
	role := slices.IndexFunc(alert.Names, func(name identity.Name) bool { _, is := b.self.Notices.Role(name); return is })
	if b.wake(); role >= 0 {
		done(mail.AlertState{}, mail.BadOffer("%s is a role, which cannot be on a list; write to it alone, or list its members", alert.Names[role]))
	} else if b.alerts == nil {
		done(mail.AlertState{}, b.log.Closed(now))
	} else if b.log.Guard.Draining() { // it would pass the offers that wait for the next term
		done(mail.AlertState{}, b.log.Unfinished(now))
	} else {
		b.alerts.Start(now, &alert, done)
	}
}

// CancelAlert ends an alert for all its names. It calls done exactly once, perhaps before it returns.
func (b *Box) CancelAlert(now time.Duration, id string, done func(mail.AlertState, error)) {
	if b.wake(); b.alerts == nil {
		done(mail.AlertState{}, b.log.Closed(now))
	} else {
		b.alerts.Cancel(now, id, done)
	}
}

// Alert returns an alert with its recipients.
func (b *Box) Alert(now time.Duration, id string) (mail.AlertState, error) {
	if b.alerts == nil {
		return mail.AlertState{}, b.log.Closed(now)
	}
	return b.alerts.Alert(now, id)
}

// Alerts returns those that are remembered, without their recipients, oldest first.
func (b *Box) Alerts(now time.Duration) ([]mail.AlertState, error) {
	if b.alerts == nil {
		return nil, b.log.Closed(now)
	}
	return b.alerts.Alerts(now)
}

// Questions returns those that ask one. A closed box has none.
func (b *Box) Questions() []mail.Alert {
	if b.alerts == nil {
		return nil
	}
	return b.alerts.Questions()
}

// An oldAlert waits for the log to open.
type oldAlert struct {
	mail.OldAlert
	at   time.Duration
	done func(error)
}

// ImportAlert brings an old alert into the log once that is open, ahead of the offers that wait for that. It calls done once.
func (b *Box) ImportAlert(now time.Duration, alert mail.OldAlert, done func(error)) {
	b.wake()
	if b.oldAlerts = append(b.oldAlerts, oldAlert{alert, now, done}); b.alerts != nil {
		b.importAlerts(now)
	}
}

func (b *Box) importAlerts(now time.Duration) {
	for _, old := range b.oldAlerts {
		b.alerts.Import(now, old.at, &old.OldAlert, old.done)
	}
	b.oldAlerts = nil
}
