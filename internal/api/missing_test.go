package api

import (
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

type forgetful struct {
	*fake
}

func (f forgetful) Desk(mail.Person) (Desk, error) { return f, nil }
func (f forgetful) WithDeparted() Desk             { return f }

func (f forgetful) Sent(string) (mail.Outcome, error) { return mail.Outcome{}, f.err }

func TestAMessageThatMayBeLostHasFailed(t *testing.T) {
	for cause, want := range map[error]string{
		mail.ErrNoSuchID:    `"no_such_id"`,
		mail.ErrNoSuchIDYet: `"catching_up"`,
		mail.ErrMayBeLost:   `{"id":"x","to":"","state":"failed","reason":"unknown"}`,
	} {
		f := newFake()
		f.err = cause
		for method, target := range map[string]string{"GET": "/v1/sent/x", "POST": "/v1/sent/x/cancel"} {
			w, r := httptest.NewRecorder(), httptest.NewRequest(method, target, nil)
			r.Header.Set("Authorization", "bearer right")
			NewServer(t.Context(), forgetful{f}, "right", nil).Handler.ServeHTTP(w, r)
			if !strings.Contains(w.Body.String(), want) {
				t.Errorf("%s %s gave %d %s for %q", method, target, w.Code, w.Body, cause)
			}
		}
	}
}
