package api

import (
	"cmp"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// To mail, a name that is barred is one that cannot be found. Clients must not be told that, since they would take it for
// off or mistyped.

func (s *server) barred(name identity.Name) client.Obstacle {
	if name == "" {
		return ""
	}
	return client.Obstacle(s.backend.Barred(name))
}

func unsettled(state mail.State, reason mail.Reason) bool {
	return state == mail.Unsent || state == mail.Pending || reason == mail.Unconfirmed
}

// present is a message's outcome with what now bars its name.
func (s *server) present(o mail.Outcome) client.Outcome {
	outcome := outcomeJSON(o)
	if unsettled(o.State, o.Reason) {
		outcome.Barred = cmp.Or(s.barred(o.To), s.barred(o.ServedBy))
	}
	if outcome.Barred != "" {
		outcome.NoCourier = ""
	}
	return outcome
}

func (a wholeAlert) withBar(r mail.Recipient) client.Recipient {
	recipient := a.inRollCall(r)
	if unsettled(r.State, r.Reason) {
		recipient.Barred = a.barred(r.To)
	}
	if recipient.Barred != "" {
		recipient.WaitingFor = ""
	}
	return recipient
}
