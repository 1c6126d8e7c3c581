package client

import (
	"context"
	"net/http"
	"net/url"
)

// A Card is what a node gives to a friend.
type Card struct {
	Card    string `json:"card"`
	Address string `json:"address"` // the one on the card, or empty if this node must do the dialling
}

// A Friend is an entry of the friend list.
type Friend struct {
	Name    string `json:"name"`
	Address string `json:"address"` // empty if the friend must do the dialling
}

// A Split is how mail for one name would leave the node now.
type Split struct {
	Shares []Share `json:"shares"` // the largest first; none if no way is known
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
