package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	callTimeout = time.Minute     // longer than any pause
	idleTimeout = 5 * time.Second // a node closes a new connection that has sent nothing for 10 s
	maxAnswer   = 16 << 20
)

// An api is one node's HTTP interface.
type api struct {
	address, token string
	client         *http.Client
}

func openAPI(dir, address string) (*api, error) {
	token, err := os.ReadFile(filepath.Join(dir, "api.token"))
	client := &http.Client{Timeout: callTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 6, IdleConnTimeout: idleTimeout}}
	return &api{address, strings.TrimSpace(string(token)), client}, err
}

// An answer has the fields of every call's JSON.
type answer struct {
	status int // or record.NotSent or record.Broken
	header http.Header
	warned bool // see page

	outcome
	Copies      int
	Partial     bool
	Code, Error string
	Cursor      string
	Stamp       string
	Outcomes    []outcome
	Messages    []struct {
		outcome
		From       string
		Body       []byte
		Hops       int
		Urgent     bool
		Recovered  bool
		Couriers   []string
		AgeS       float64 `json:"age_s"`
		AgeIs      string  `json:"age_is"`
		WaitingFor string  `json:"waiting_for"`
	}
	Results []struct {
		Status, Copies int
		ID, Error      string
		Partial        bool
		RetryAfterS    int `json:"retry_after_s"`
	}
	Entries       []struct{ Body []byte }
	Recipients    []outcome
	OverloadDrops int `json:"overload_drops"`
}

type outcome struct{ ID, To, State, Reason string }

// word is the state, or the reason of a failure. A pair that makes no sense gives a word that is neither.
func (o outcome) word() string {
	if o.State == "failed" && o.Reason != "pending" && o.Reason != "delivered" {
		return o.Reason
	} else if o.Reason == "" && (o.State == "pending" || o.State == "delivered") {
		return o.State
	}
	return o.State + "/" + o.Reason
}

// page reads a list after a cursor. If that has lost its place, it goes on from the one that it is given, and says so.
func (a *api) page(ctx context.Context, list, cursor string, wait time.Duration) answer {
	got := a.pageAfter(ctx, list, cursor, wait)
	if got.status == http.StatusConflict && got.Code == "lost_place" {
		got = a.pageAfter(ctx, list, got.Cursor, wait)
		got.warned = true
	}
	return got
}

// call makes one request. The key, if any, is its Idempotency-Key.
func (a *api) call(ctx context.Context, method, path, key string, body []byte) (got answer) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+a.address+path, bytes.NewReader(body))
	if err != nil {
		return answer{status: record.NotSent, Error: err.Error()}
	}
	request.GetBody = nil // or Go repeats a call with a key by itself, and hides that the first was in doubt
	request.Header.Set("Authorization", "Bearer "+a.token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := a.client.Do(request)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return answer{status: record.NotSent, Error: err.Error()}
	} else if err != nil {
		return answer{status: record.Broken, Error: err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err == nil && strings.HasPrefix(path, "/v1/") {
		err = json.Unmarshal(text, &got)
	}
	if err != nil {
		return answer{status: record.Broken, Error: err.Error()}
	}
	got.status, got.header = response.StatusCode, response.Header
	return got
}

func (a *api) get(ctx context.Context, path string) answer {
	return a.call(ctx, http.MethodGet, path, "", nil)
}

func (a *api) ack(ctx context.Context, cursor string) answer {
	body, _ := json.Marshal(map[string]string{"cursor": cursor}) // strings always encode
	return a.call(ctx, http.MethodPost, "/v1/inbox/ack", "", body)
}

// page reads the inbox, the outbox or the outcomes after a cursor, which may be empty.
func (a *api) pageAfter(ctx context.Context, list, cursor string, wait time.Duration) answer {
	query := url.Values{}
	if list != "outbox" {
		query.Set("wait", wait.String())
	}
	if cursor != "" {
		query.Set("after", cursor)
	}
	return a.get(ctx, "/v1/"+list+"?"+query.Encode())
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
