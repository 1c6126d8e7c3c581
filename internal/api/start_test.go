package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// starting is a node whose start ends at some time, in mail or in an error.
type starting struct {
	*fake
	until  time.Time
	then   error
	reader identity.Name
}

func (s *starting) Desk(mail.Person) (Desk, error) { return s, nil }
func (s *starting) WithDeparted() Desk             { return s }

func (s *starting) AddReader(name identity.Name) error { s.reader = name; return nil }

func (s *starting) InboxOf(reader identity.Name, after string, _ int) ([]mail.Message, string, error) {
	if time.Now().Before(s.until) {
		return nil, "", &mail.Closed{Cause: mail.JustStarted}
	}
	if reader != s.reader {
		return nil, "", readers.ErrNoSuchReader
	}
	return []mail.Message{{ID: "id"}}, after + "+", s.then
}

func TestALongPollWaitsOutAStart(t *testing.T) {
	const start = 2500 * time.Millisecond
	for name, c := range map[string]struct {
		query       string
		then        error
		stops, took time.Duration
		status      int
	}{
		"the node opens":  {"?wait=30s", nil, time.Hour, start, http.StatusOK},
		"a reader is new": {"?wait=30s&reader=new", nil, time.Hour, start, http.StatusOK},
		"it is behind":    {"?wait=30s", &mail.Closed{Behind: true}, time.Hour, 3 * time.Second, http.StatusServiceUnavailable},
		"it is stopped":   {"?wait=30s", nil, time.Second, time.Second, http.StatusServiceUnavailable},
		"the wait ends":   {"?wait=2s", nil, time.Hour, 2 * time.Second, http.StatusServiceUnavailable},
		"it asks no wait": {"", nil, time.Hour, 0, http.StatusServiceUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), c.stops)
			defer stop()
			began := time.Now()
			node := &starting{fake: newFake(), until: began.Add(start), then: c.then}
			if c.then == nil {
				time.AfterFunc(start, func() { close(node.grown) })
			}
			w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/inbox"+c.query, nil)
			r.Header.Set("Authorization", "bearer right")
			NewServer(ctx, node, "right", nil).Handler.ServeHTTP(w, r)
			if took := time.Since(began); w.Code != c.status || took != c.took {
				t.Errorf("%s: got %d after %s: %s", name, w.Code, took, w.Body)
			}
		})
	}
}
