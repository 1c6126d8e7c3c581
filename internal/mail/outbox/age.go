package outbox

import (
	"time"

	"harborline.example/voltmesh/internal/mail/maillog"
	"harborline.example/voltmesh/internal/wire"
)

// ageOf returns the time since a letter that is not settled was accepted.
func (o *Outbox) ageOf(now time.Duration, m *message) (time.Duration, wire.Accuracy) {
	age := max(0, o.log.Clock(now)-m.accepted)
	switch made := o.lineup.placeOf(m); {
	case o.Origins[m.tag] != nil: // it was imported with the time that its date gave
		return age, wire.Estimated
	case m.shared != 0 && age >= o.log.Uptime(now):
		return age, o.accuracyOfShared(now, m.shared, age)
	default:
		return age, o.Clocks.Accuracy(now, made, m.home, age)
	}
}

// accuracyOfShared is for a letter that is as old as its alert, which may be from an earlier boot than its own number.
func (o *Outbox) accuracyOfShared(now time.Duration, body BodyID, age time.Duration) wire.Accuracy {
	shared, _ := o.author.Shared(body)
	if shared.Since.None() {
		return wire.Estimated
	}
	return o.Clocks.Accuracy(now, shared.Since, maillog.Home{}, age)
}
