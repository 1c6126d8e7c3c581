package client

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
)

// A KeyStamp shows that an idempotency key which holds it was made after the node's last lost disk.
type KeyStamp struct {
	Stamp string `json:"stamp"`
}

// NewKey returns a random idempotency key with the node's stamp. A node that still waits for a friend after a lost disk takes
// no other. Keep the key with its message, and use it for every repeat.
func (c *Client) NewKey(ctx context.Context) (string, error) {
	answer, err := call[KeyStamp](ctx, c, http.MethodGet, "/v1/key-stamp", nil, nil)
	if refusal, refused := errors.AsType[*Error](err); refused && refusal.Code == "no_such_call" { // an earlier release needs none
		err = nil
	}
	if err != nil {
		return "", err
	}
	return answer.Stamp + rand.Text(), nil
}
