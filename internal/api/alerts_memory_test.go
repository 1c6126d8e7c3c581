package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/sync/semaphore"

	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/mail"
)

type askedAgain struct{ Backend }

func (askedAgain) Alert(string) (a mail.AlertState, _ error) {
	a.Ask, a.Recipients = []string{"Safe"}, func(func(mail.Recipient) bool) {}
	return a, nil
}

func (askedAgain) Answers(mail.Alert) (tally.Answers, error) {
	return tally.Answers{ElsewhereSize: 1 << 20}, nil
}

func TestARepeatedRollCallCountsInTheMemoryOfCalls(t *testing.T) {
	held := &claim{from: &memory{size: maxMemory, free: semaphore.NewWeighted(maxMemory)}}
	r := httptest.NewRequestWithContext(context.WithValue(t.Context(), claimKey{}, held), http.MethodGet, "/", nil)
	if _, err := (&server{backend: askedAgain{}}).wholeAlert(r); err != nil || held.size != 1<<20 {
		t.Error(held.size, err)
	}
}
