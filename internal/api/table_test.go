package api

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/mail"
)

// delivering is a node whose alert asks nothing, and has arrived.
type delivering struct{ *fake }

func (delivering) Alert(string) (mail.AlertState, error) {
	home := mail.Recipient{Outcome: mail.Outcome{To: "home", State: mail.Delivered}}
	return mail.AlertState{Recipients: mail.Recipients(slices.Values([]mail.Recipient{home}))}, nil
}

func TestAPlainAlertsTableKnowsWhomItReached(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/alerts/id/csv", nil)
	r.Header.Set("Authorization", "bearer right")
	NewServer(t.Context(), delivering{newFake()}, "right", nil).Handler.ServeHTTP(w, r)
	if !strings.Contains(w.Body.String(), "home,,not answered,delivered") {
		t.Error(w.Body)
	}
}
