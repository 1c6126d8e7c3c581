package api

import (
	"net/http"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

func (s *server) outbox(r *http.Request) (any, error) {
	if err := claimOf(r).take(r.Context(), outcomePage*entryBytes); err != nil {
		return nil, err
	}
	waiting, cursor, err := lettersOf(r).Outbox(r.Form.Get("after"), outcomePage)
	claimOf(r).keep(len(waiting) * entryBytes)
	return client.OutboxPage{Cursor: cursor, Messages: convert(waiting, func(w mail.Waiting) client.Waiting {
		if w.State != mail.Pending {
			w.Left = 0
		}
		return client.Waiting{Outcome: s.present(w.Outcome), AgeS: seconds(w.Age), AgeIs: client.Accuracy(w.AgeIs.String()), LeftS: seconds(w.Left), WaitingFor: client.Obstacle(w.WaitingFor), ToRole: w.ToRole}
	})}, err
}

// cancel waits while the outcome can still change, since only then does it say whether the cancel came in time.
func (s *server) cancel(r *http.Request) (any, error) {
	if _, err := durationParameter(r, "wait", 0, 0, maxWait); err != nil {
		return nil, err
	}
	id := r.PathValue("id")
	outcome, err := lettersOf(r).Cancel(id)
	if err != nil {
		outcome, err = mail.WithoutRecord(id, outcome, err)
		return s.present(outcome), err
	}
	// The cancel is written, so a later error must not pass for a refusal. The answer is then the latest that is known.
	poll(r, deskOf(r).OutcomeGrowth, func() (bool, error) {
		latest, err := lettersOf(r).Sent(id)
		if err == nil {
			outcome = latest
		}
		return outcome.State != mail.Pending && outcome.Reason != mail.Unconfirmed, err
	})
	return s.present(outcome), nil
}
