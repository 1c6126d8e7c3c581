package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
)

func serve(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return New(server.URL, "token")
}

func expectOpen(t *testing.T, what string, err error) {
	t.Helper()
	_, refused := errors.AsType[*Error](err)
	if _, open := errors.AsType[*url.Error](err); refused || !open {
		t.Errorf("%s gave %T %v, and leaves the result open", what, err, err)
	}
}

// The node takes the offer and dies. Its next boot refuses whatever comes.
func TestAnOfferIsNeverRepeatedUnasked(t *testing.T) {
	for _, body := range []string{"", "need insulin"} {
		var offers atomic.Int32
		c := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Idempotency-Key") != "k" {
				fmt.Fprint(w, "{}")
			} else if offers.Add(1) == 1 {
				panic(http.ErrAbortHandler)
			} else {
				http.Error(w, `{"code":"catching_up","error":"not yet"}`, http.StatusServiceUnavailable)
			}
		})
		if err := c.Health(t.Context()); err != nil { // only a connection that was used before is tried again
			t.Fatal(err)
		}
		_, err := c.Send(t.Context(), "clinic", []byte(body), SendOptions{IdempotencyKey: "k"})
		expectOpen(t, "a broken connection", err)
	}
}

func TestOnlyTheNodesRefusalIsAnError(t *testing.T) {
	for _, answer := range []struct {
		status int
		body   string
	}{
		{502, "<h1>Bad Gateway</h1>"}, {504, `{"error":"upstream timed out"}`}, {503, ""},
		{500, `{"code":"internal","error":"surprise"}`}, {500, `{"code":"result_unknown","error":"stopped"}`},
		{202, `{"id":"cut sh`}, {307, ""},
	} {
		c := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/elsewhere" {
				t.Error("a redirect was followed")
			}
			w.Header().Set("Location", "/elsewhere")
			http.Error(w, answer.body, answer.status)
		})
		_, err := c.Send(t.Context(), "clinic", nil, SendOptions{})
		expectOpen(t, fmt.Sprint(answer), err)
	}
	c := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code":"busy","error":"later"}`, http.StatusTooManyRequests)
	})
	_, err := c.Send(t.Context(), "clinic", nil, SendOptions{})
	if refusal, refused := errors.AsType[*Error](err); !refused || refusal.Code != "busy" {
		t.Errorf("got %v", err)
	}
}
