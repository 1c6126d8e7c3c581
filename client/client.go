// Package client talks to a Voltmesh node through its HTTP API. Its types are the API's JSON. It imports only the
// standard library.
//
// A refusal by the node is an [*Error]. Calls have no time limit but that of their context.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// maxAnswer is well above the largest page of an inbox.
const maxAnswer = 32 << 20

// A Client calls one node. It is safe for concurrent use.
type Client struct {
	// HTTP makes the calls. It may be replaced before the first one.
	HTTP *http.Client

	base, authorization string
	reader, person      *string // see [Client.As] and [Client.For]
	reportCopies        func(int)
}

// New returns a client for the API at address (HOST:PORT or a URL), given one of the node's tokens.
func New(address, token string) *Client {
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	// No proxy, so that the token goes only to the node. Idle connections close before the node closes them.
	transport := &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, DisableCompression: true}
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse } // a redirect may lead to another call
	return &Client{HTTP: &http.Client{Transport: transport, CheckRedirect: stay}, base: strings.TrimSuffix(address, "/"), authorization: "Bearer " + strings.TrimSpace(token)}
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.HTTP.CloseIdleConnections() }

// Send offers a message of up to 64 KiB, and returns once it is on disk.
func (c *Client) Send(ctx context.Context, to string, body []byte, options SendOptions) (Accepted, error) {
	return offer[Accepted](ctx, c, "/v1/send/"+url.PathEscape(to), body, options)
}

func (options SendOptions) query() url.Values {
	query := url.Values{}
	if options.Deadline != 0 {
		query.Set("deadline", options.Deadline.String())
	}
	if options.Urgent {
		query.Set("urgent", "true")
	}
	if options.Couriers != nil {
		query.Set("couriers", strconv.FormatBool(*options.Couriers))
	}
	if options.Type != "" {
		query.Set("type", options.Type)
	}
	if options.ReplyTo != "" {
		query.Set("reply_to", options.ReplyTo)
	}
	if len(options.Ask) > 0 {
		query.Set("ask", strings.Join(options.Ask, ","))
	}
	return query
}

func offer[T any](ctx context.Context, c *Client, path string, body []byte, options SendOptions) (answer T, err error) {
	request, err := c.request(ctx, http.MethodPost, path, options.query(), body)
	if err != nil {
		return answer, err
	}
	if key := options.IdempotencyKey; strings.ContainsFunc(key, func(c rune) bool { return c < ' ' && c != '\t' || c == 0x7f }) {
		return answer, &Error{StatusCode: http.StatusBadRequest, Code: "bad_request", Message: "the idempotency key has a control character"}
	} else if key != "" {
		// Under its usual spelling, net/http repeats the call on a broken connection, and the repeat's refusal would pass for the result.
		request.Header["idempotency-key"] = []string{key}
	}
	err = c.do(request, &answer)
	return answer, err
}

// Sent returns the state of a sent message. While that is pending, it waits for up to wait.
func (c *Client) Sent(ctx context.Context, id string, wait time.Duration) (Outcome, error) {
	return call[Outcome](ctx, c, http.MethodGet, "/v1/sent/"+url.PathEscape(id), poll("", wait), nil)
}

// Outcomes returns changes of state after a cursor ("" for the oldest). If there are none, it waits for up to wait.
func (c *Client) Outcomes(ctx context.Context, after string, wait time.Duration) (OutcomePage, error) {
	return call[OutcomePage](ctx, c, http.MethodGet, "/v1/outcomes", poll(after, wait), nil)
}

// Inbox returns messages after a cursor ("" for the oldest that is not acknowledged). If there are none, it waits
// for up to wait.
func (c *Client) Inbox(ctx context.Context, after string, wait time.Duration) (InboxPage, error) {
	return call[InboxPage](ctx, c, http.MethodGet, "/v1/inbox", c.withReader(poll(after, wait)), nil)
}

// Next is like Inbox, but returns at most one message, so that its cursor acknowledges no later one.
func (c *Client) Next(ctx context.Context, after string, wait time.Duration) (InboxPage, error) {
	query := poll(after, wait)
	query.Set("limit", "1")
	return call[InboxPage](ctx, c, http.MethodGet, "/v1/inbox", c.withReader(query), nil)
}

// Ack frees the messages of the inbox up to a cursor.
func (c *Client) Ack(ctx context.Context, cursor string) error {
	body, err := json.Marshal(map[string]string{"cursor": cursor})
	if err == nil {
		_, err = call[struct{}](ctx, c, http.MethodPost, "/v1/inbox/ack", c.withReader(url.Values{}), body)
	}
	return err
}

// Status describes the node.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "/v1/status", nil, nil)
}

// Trace sends a probe to a name, and returns the way that it took. The node gives up after 10 s.
func (c *Client) Trace(ctx context.Context, to string) (Route, error) {
	return call[Route](ctx, c, http.MethodGet, "/v1/trace/"+url.PathEscape(to), nil, nil)
}

// Reload makes the node read its friends from its settings again.
func (c *Client) Reload(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/reload", nil, nil)
	return err
}

// Health returns nil if the API is up.
func (c *Client) Health(ctx context.Context) error {
	_, err := call[struct{}](ctx, c, http.MethodGet, "/healthz", nil, nil)
	return err
}

func poll(after string, wait time.Duration) url.Values {
	query := url.Values{}
	if after != "" {
		query.Set("after", after)
	}
	if wait > 0 {
		query.Set("wait", wait.String())
	}
	return query
}

func call[T any](ctx context.Context, c *Client, method, path string, query url.Values, body []byte) (answer T, err error) {
	request, err := c.request(ctx, method, path, query, body)
	if err == nil {
		err = c.do(request, &answer)
	}
	return answer, err
}

func (c *Client) request(ctx context.Context, method, path string, query url.Values, body []byte) (*http.Request, error) {
	if c.person != nil {
		named := url.Values{"person": {*c.person}}
		maps.Copy(named, query)
		query = named
	}
	if len(query) > 0 {
		path += "?" + query.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err == nil {
		request.Header.Set("Authorization", c.authorization)
	}
	return request, err
}

func (c *Client) do(request *http.Request, answer any) error {
	response, err := c.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err == nil && response.StatusCode/100 == 2 {
		c.noteCopies(request, response.StatusCode, body)
		err = json.Unmarshal(body, answer)
	} else if err == nil {
		err = failure(response, body)
	}
	if _, refused := err.(*Error); err == nil || refused {
		return err
	}
	return &url.Error{Op: request.Method, URL: request.URL.Path, Err: err}
}

// failure returns an *Error only if it is the node that answers, and it has not acted.
func failure(response *http.Response, body []byte) error {
	e := &Error{StatusCode: response.StatusCode}
	if json.Unmarshal(body, e) != nil || e.Code == "" {
		return fmt.Errorf("something other than the node answers %s", response.Status)
	}
	if e.StatusCode == http.StatusInternalServerError {
		return errors.New(e.Message)
	}
	if seconds, err := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 31); err == nil {
		e.RetryAfter = time.Duration(seconds) * time.Second
	}
	return e
}
