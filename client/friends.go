package client

import (
	"context"
	"net/http"
	"net/url"
)

// A Card is what a node gives to a friend.
type Card struct {
	Card    string `json:"card"`
	Address string `json:"address"`                  // the one on the card, or empty if this node must do the dialling
	Likely  string `json:"likely_address,omitempty"` // if it has none: those from which the node reaches its friends
}

// A Code is a card, read and drawn.
type Code struct {
	Name    string   `json:"name"`
	Network string   `json:"network"` // with the start of its key
	Line    string   `json:"line"`
	Rows    []string `json:"rows"` // of its QR code, with 1 for dark and 0 for light
}

// A Friend is an entry of the friend list.
type Friend struct {
	Name    string `json:"name"`
	Address string `json:"address"` // empty if the friend must do the dialling
}

// A Split is how mail for one name would leave the node now.
type Split struct {
	Shares []Share  `json:"shares"`          // the largest first; none if no way is known
	Barred Obstacle `json:"barred,omitzero"` // as in Accepted
	// Members are those of a role, which has no shares of its own.
	Members []string `json:"members,omitempty"`
}

// A Share is the part, from 0 to 1, that would leave by one friend.
type Share struct {
	Friend string  `json:"friend"`
	Share  float64 `json:"share"`
}

// Card returns the node's card with a HOST:PORT on it. With "", that is the node's own, if it listens on only one.
func (c *Client) Card(ctx context.Context, address string) (Card, error) {
	return call[Card](ctx, c, http.MethodGet, "/v1/card", url.Values{"address": {address}}, nil)
}

// SetAddress saves the address that cards and invitations give by default, and returns the card.
func (c *Client) SetAddress(ctx context.Context, address string) (Card, error) {
	return call[Card](ctx, c, http.MethodPut, "/v1/card", url.Values{"address": {address}}, nil)
}

// Code reads the card in a text. With the URL of a node's page, its QR code is a link that opens it there.
func (c *Client) Code(ctx context.Context, card, page string) (Code, error) {
	return call[Code](ctx, c, http.MethodPost, "/v1/code", url.Values{"page": {page}}, []byte(card))
}

// AddFriend adds the owner of a card to the node's friends, or updates its address.
func (c *Client) AddFriend(ctx context.Context, card string) (Friend, error) {
	return call[Friend](ctx, c, http.MethodPost, "/v1/friends", nil, []byte(card))
}

// GiveUp tells a node that is catching up to stop waiting for a friend's copies. What it alone holds is lost, and it
// stays a friend.
func (c *Client) GiveUp(ctx context.Context, friend string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/friends/"+url.PathEscape(friend)+"/give-up", nil, nil)
	return err
}

// Split returns how mail for a name would be shared between the node's friends now.
func (c *Client) Split(ctx context.Context, to string) (Split, error) {
	return call[Split](ctx, c, http.MethodGet, "/v1/split/"+url.PathEscape(to), nil, nil)
}

// RemoveFriend takes a friend off the node's list.
func (c *Client) RemoveFriend(ctx context.Context, friend string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/friends/"+url.PathEscape(friend), nil, nil)
	return err
}
