package client

import (
	"context"
	"net/http"
	"net/url"
)

// ReaderStatus says how far a reader of the inbox is behind.
type ReaderStatus struct {
	Name    string  `json:"name"`
	Unread  int     `json:"unread"`   // messages that it has not acknowledged
	WaitedS float64 `json:"waited_s"` // since the first of those arrived
	Stuck   bool    `json:"stuck"`    // that is an hour or more
}

// As returns a client whose Inbox, Next and Ack are those of a named reader. The node makes that reader at its first
// read, and then frees a message only once every reader has acknowledged it.
func (c *Client) As(reader string) *Client {
	named := *c
	named.reader = &reader
	return &named
}

// withReader uses the query, where a node that knows no readers refuses it.
func (c *Client) withReader(query url.Values) url.Values {
	if c.reader != nil {
		query.Set("reader", *c.reader)
	}
	return query
}

// RemoveReader frees the messages that only that reader has not acknowledged, unless it is the last.
func (c *Client) RemoveReader(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/readers/"+url.PathEscape(name), nil, nil)
	return err
}
