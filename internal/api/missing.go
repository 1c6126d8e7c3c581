package api

import (
	"errors"

	"harborline.example/voltmesh/internal/mail"
)

// withoutRecord answers a call about an id that has failed. It is not told 404 if the message may have been accepted.
func withoutRecord(id string, err error) (any, error) {
	switch {
	case errors.Is(err, mail.ErrMayBeLost):
		return outcomeJSON(mail.Outcome{ID: id, State: mail.Failed, Reason: mail.Unknown}), nil
	case errors.Is(err, mail.ErrNoSuchIDYet):
		return nil, &mail.Closed{Cause: "it has no record of this id, and its friends have yet to confirm that its disk is not old"}
	}
	return nil, err
}
