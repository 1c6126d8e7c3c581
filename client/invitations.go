package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// An Invitation says how far this node and another are from being friends.
type Invitation struct {
	Name    string          `json:"name"`
	State   InvitationState `json:"state"`
	Text    string          `json:"text"`    // the same, for people
	Address string          `json:"address"` // this node's, which the other gets once both have agreed
	LeftS   float64         `json:"left_s"`  // until it expires, or 0 if it has ended
}

// InvitationState is where an invitation stands.
type InvitationState string

// The states. From InvitationFriends on, it has ended.
const (
	InvitationSending     InvitationState = "sending"     // this node's has not arrived yet
	InvitationUndelivered InvitationState = "undelivered" // it never will, unless it is sent again
	InvitationSent        InvitationState = "sent"        // it waits for the other owner
	InvitationReceived    InvitationState = "received"    // it waits for this node's owner
	InvitationAccepted    InvitationState = "accepted"    // both owners have agreed, and the nodes swap cards
	InvitationFriends     InvitationState = "friends"
	InvitationDeclined    InvitationState = "declined"
	InvitationWithdrawn   InvitationState = "withdrawn"
	InvitationExpired     InvitationState = "expired"
)

// InviteOptions may all be left out.
type InviteOptions struct {
	Address string        // at which the friend can reach this node
	For     time.Duration // up to the default, 7 days
}

// Invitations returns those that are open or have lately ended, oldest first.
func (c *Client) Invitations(ctx context.Context) ([]Invitation, error) {
	answer, err := call[struct{ Invitations []Invitation }](ctx, c, http.MethodGet, "/v1/invitations", nil, nil)
	return answer.Invitations, err
}

// Invite asks a name across the mesh to be a friend. If that name has asked first, it accepts.
func (c *Client) Invite(ctx context.Context, name string, options InviteOptions) (Invitation, error) {
	query := url.Values{"address": {options.Address}}
	if options.For != 0 {
		query.Set("for", options.For.String())
	}
	return call[Invitation](ctx, c, http.MethodPost, invitationPath(name), query, nil)
}

// Accept takes a name's invitation. The address is as in [InviteOptions].
func (c *Client) Accept(ctx context.Context, name, address string) (Invitation, error) {
	return call[Invitation](ctx, c, http.MethodPost, invitationPath(name)+"/accept", url.Values{"address": {address}}, nil)
}

// EndInvitation declines a name's invitation, or withdraws this node's invitation or acceptance.
func (c *Client) EndInvitation(ctx context.Context, name string) (Invitation, error) {
	return call[Invitation](ctx, c, http.MethodDelete, invitationPath(name), nil, nil)
}

func invitationPath(name string) string { return "/v1/invitations/" + url.PathEscape(name) }
