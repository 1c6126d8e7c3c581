// Package api serves a node's HTTP API. Its JSON is that of the types in package client.
package api

import (
	"context"
	"crypto/subtle"
	"encoding/json"
	"log"
	"net/http"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// Limits on clients.
const (
	// MaxConnections is the most connections that are served at once.
	MaxConnections = 1024

	maxWait       = 5 * time.Minute
	maxHeader     = 16 << 10
	maxAckBody    = 4 << 10
	inboxPage     = 64 // at most 4 MiB of bodies
	outcomePage   = 1024
	headerTimeout = 10 * time.Second
	// transferTimeout bounds the reading of a body and the writing of an answer, each apart from any wait between.
	transferTimeout = time.Minute
	idleTimeout     = 5 * time.Minute
)

// A Backend is the node behind the API. Its methods are safe for concurrent use. One that was cut off, and may or
// may not have taken effect, returns context.Canceled.
type Backend interface {
	Send(mail.Offer) (mail.Accepted, error)
	Sent(id string) (mail.Outcome, error)
	Outcomes(after string, limit int) ([]mail.Outcome, string, error)
	Inbox(after string, limit int) ([]mail.Message, string, error)
	Ack(cursor string) error
	Trace(context.Context, identity.Name) (node.Route, error)
	Status() (Status, error)
	Reload() error

	// InboxGrowth and OutcomeGrowth return a channel that is closed when there may next be more to read.
	InboxGrowth() <-chan struct{}
	OutcomeGrowth() <-chan struct{}
}

// Status is the core's status, and what only its driver knows.
type Status struct {
	Node    node.Status
	Network identity.Name
	Uptime  time.Duration
	Store   client.StoreStatus
}

// A call answers with a value for JSON or with an error.
type call func(*http.Request) (any, error)

type server struct {
	backend Backend
	token   []byte
}

// NewServer returns the API's server. Once ctx ends, calls that are waiting answer at once.
func NewServer(ctx context.Context, backend Backend, token string, errors *log.Logger) *http.Server {
	s := &server{backend, []byte(token)}
	mux := http.NewServeMux()
	route := func(method, pattern string, handler http.HandlerFunc) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if r.Method != method && (r.Method != http.MethodHead || method != http.MethodGet) {
				w.Header().Set("Allow", method)
				refuse(w, refusal(http.StatusMethodNotAllowed, "wrong_method", "this call takes %s", method))
				return
			}
			handler(w, r)
		})
	}
	route(http.MethodPost, "/v1/send/{name...}", serve(http.StatusAccepted, s.send, "deadline", "urgent"))
	route(http.MethodGet, "/v1/sent/{id}", serve(http.StatusOK, s.sent, "wait"))
	route(http.MethodGet, "/v1/outcomes", serve(http.StatusOK, s.outcomes, "after", "wait"))
	route(http.MethodGet, "/v1/inbox", serve(http.StatusOK, s.inbox, "after", "wait"))
	route(http.MethodPost, "/v1/inbox/ack", serve(http.StatusOK, s.ack))
	route(http.MethodGet, "/v1/trace/{name...}", serve(http.StatusOK, s.trace))
	route(http.MethodGet, "/v1/status", serve(http.StatusOK, s.status))
	route(http.MethodPost, "/v1/reload", serve(http.StatusOK, s.reload))
	route(http.MethodGet, "/metrics", s.metrics)
	route(http.MethodGet, "/healthz", func(w http.ResponseWriter, _ *http.Request) { answer(w, http.StatusOK, done) })
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		refuse(w, refusal(http.StatusNotFound, "no_such_call", "there is no call %.80q", r.URL.Path))
	})
	return newHTTPServer(ctx, s.authorize(mux), errors)
}

var done = map[string]bool{"ok": true}

func (s *server) authorize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		known := strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), s.token) == 1
		if !known && r.URL.Path != "/healthz" {
			w.Header().Set("WWW-Authenticate", "Bearer")
			w.Header().Set("Connection", "close")
			refuse(w, refusal(http.StatusUnauthorized, "unauthorized", `send "Authorization: Bearer" with the contents of this node's api.token`))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// serve makes a handler of a call that takes the given query parameters.
func serve(status int, c call, parameters ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var value any
		err := checkQuery(r, parameters)
		if err == nil {
			value, err = c(r)
		}
		if err != nil {
			refuse(w, err)
			return
		}
		answer(w, status, value)
	}
}

// Neither a client that has gone nor one that does not read can be told of a failed write, so those are ignored.

func answer(w http.ResponseWriter, status int, value any) {
	begin(w, status, "application/json")
	if page, ok := value.(client.InboxPage); ok {
		writeInbox(w, page)
	} else {
		json.NewEncoder(w).Encode(value)
	}
}

func begin(w http.ResponseWriter, status int, contentType string) {
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(transferTimeout))
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
}
