package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/apps/mute"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
	"harborline.example/voltmesh/internal/mesh/health"
)

// ErrStopping is a Backend's answer to a call that it did not begin, because the node is stopping.
var ErrStopping = errors.New("the node is stopping")

var causes = []struct {
	err        error
	status     int
	code       string
	retryAfter time.Duration
}{
	{mail.ErrCatchingUp, http.StatusServiceUnavailable, "catching_up", time.Second},
	{access.ErrUnread, http.StatusServiceUnavailable, "catching_up", time.Second},
	{ErrStopping, http.StatusServiceUnavailable, "stopping", time.Second},
	{ErrNoWiFi, http.StatusConflict, "no_wifi", 0},
	{mail.ErrDiskFull, http.StatusInsufficientStorage, "disk_full", 0},
	{mail.ErrTooLarge, http.StatusRequestEntityTooLarge, "too_large", 0},
	{mail.ErrNoSuchAddressee, http.StatusBadRequest, "no_such_person", 0},
	{mail.ErrBadOffer, http.StatusBadRequest, "bad_request", 0},
	{mail.ErrKeyReused, http.StatusBadRequest, "key_reused", 0},
	{mail.ErrBadCursor, http.StatusBadRequest, "bad_cursor", 0},
	{mail.ErrNoSuchID, http.StatusNotFound, "no_such_id", 0},
	{mail.ErrAlertMayBeLost, http.StatusNotFound, "may_be_lost", 0},
	{readers.ErrNoSuchReader, http.StatusNotFound, "no_such_reader", 0},
	{mail.ErrNoSuchPerson, http.StatusBadRequest, "no_such_person", 0},
	{mail.ErrNotAdded, http.StatusConflict, "not_added", 0},
	{register.ErrFull, http.StatusConflict, "not_added", 0},
	{mute.ErrNoRoom, http.StatusConflict, "not_added", 0},
	{readers.ErrNoRoom, http.StatusConflict, "not_added", 0},
	{mail.ErrNoSuchAlert, http.StatusNotFound, "no_such_id", 0},
	{mail.ErrNotAwaited, http.StatusConflict, "not_awaited", 0},
	{mail.ErrInDoubt, http.StatusInternalServerError, "result_unknown", 0},
	{health.ErrNotAllowed, http.StatusForbidden, "forbidden", 0},
	{bulletin.ErrNotAllowed, http.StatusForbidden, "forbidden", 0},
	{bulletin.ErrBadOffer, http.StatusBadRequest, "bad_request", 0},
	{bulletin.ErrKeyReused, http.StatusBadRequest, "key_reused", 0},
	{bulletin.ErrBadCursor, http.StatusBadRequest, "bad_cursor", 0},
	{bulletin.ErrNoSuch, http.StatusNotFound, "no_such_id", 0},
	{bulletin.ErrTooMany, http.StatusTooManyRequests, "busy", bulletin.Gap},
	{invite.ErrNone, http.StatusNotFound, "no_invitation", 0},
	{invite.ErrRefused, http.StatusConflict, "not_added", 0},
	{conversation.ErrNotKept, http.StatusConflict, "not_kept", 0},
}

func refusal(status int, code, format string, args ...any) *client.Error {
	return &client.Error{StatusCode: status, Code: code, Message: fmt.Sprintf(format, args...)}
}

func badRequest(format string, args ...any) error {
	return refusal(http.StatusBadRequest, "bad_request", format, args...)
}

func tooLarge(limit int) error {
	return refusal(http.StatusRequestEntityTooLarge, "too_large", "the body is larger than %d bytes", limit)
}

// explain gives an error its status, or returns nil if it is not one of the known causes.
func explain(err error) *client.Error {
	if e, ok := errors.AsType[*client.Error](err); ok {
		return e
	}
	if busy, ok := errors.AsType[*mail.Busy](err); ok {
		return &client.Error{StatusCode: http.StatusTooManyRequests, Code: "busy", Message: err.Error(), RetryAfter: max(busy.RetryAfter, time.Second)}
	}
	if closed, ok := errors.AsType[*mail.Closed](err); ok {
		code, text := explainClosed(closed)
		return &client.Error{StatusCode: http.StatusServiceUnavailable, Code: code, Message: text, RetryAfter: time.Second, Dormant: errors.Is(err, access.ErrDormant)}
	}
	if lost, ok := errors.AsType[*mail.LostPlace](err); ok {
		return &client.Error{StatusCode: http.StatusConflict, Code: "lost_place", Message: err.Error(), Cursor: lost.Cursor}
	}
	for _, c := range causes {
		if errors.Is(err, c.err) {
			return &client.Error{StatusCode: c.status, Code: c.code, Message: err.Error(), RetryAfter: c.retryAfter}
		}
	}
	return nil
}

// orElse gives a status to an error that has none of the known causes.
func orElse(err error, status int, code string) error {
	if explain(err) != nil || errors.Is(err, context.Canceled) {
		return err
	}
	return refusal(status, code, "%v", err)
}

// describe gives any error its status.
func describe(err error) *client.Error {
	if errors.Is(err, context.Canceled) {
		err = refusal(http.StatusInternalServerError, "result_unknown", "the node stopped during the call, which may or may not "+
			"take effect: repeat it, and if it is a send, with the same idempotency key")
	}
	return explain(orElse(err, http.StatusInternalServerError, "internal"))
}

func wholeSeconds(d time.Duration) int { return int((d + time.Second - 1) / time.Second) }

func refuse(w http.ResponseWriter, err error) {
	e := describe(err)
	if e.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(wholeSeconds(e.RetryAfter)))
	}
	if e.StatusCode == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	answer(w, e.StatusCode, e)
}
