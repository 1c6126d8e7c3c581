package client

import (
	"context"
	"net/http"
	"net/url"
)

// MutedNames are those whose mail does not ring, in order.
type MutedNames struct {
	Muted []string `json:"muted"`
	// Partial says that the node is half open. Names that were muted before its loss ring until it has caught up.
	Partial bool `json:"partial,omitzero"`
}

// Muted lists them.
func (c *Client) Muted(ctx context.Context) (MutedNames, error) {
	return call[MutedNames](ctx, c, http.MethodGet, "/v1/muted", nil, nil)
}

// Mute keeps the mail of a node and its people, or of PERSON@NODE, from ringing. It still arrives, as [Message.Muted].
func (c *Client) Mute(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPut, "/v1/muted/"+url.PathEscape(name), nil, nil)
	return err
}

// Unmute undoes that. It is no error if the name was not muted.
func (c *Client) Unmute(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/muted/"+url.PathEscape(name), nil, nil)
	return err
}
