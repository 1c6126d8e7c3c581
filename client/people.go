package client

import (
	"context"
	"net/http"
	"net/url"
)

// A Person has mail of her own at a node. Her address is NAME@NODE.
type Person struct {
	Name        string   `json:"name"`
	ID          string   `json:"id"`         // differs from that of any other who has had the name
	Unread      int      `json:"unread"`     // in her inbox, and not acknowledged
	InboxUsed   float64  `json:"inbox_used"` // the part of her share that those take
	Pending     int      `json:"pending"`
	Unconfirmed int      `json:"unconfirmed"`
	OldestS     float64  `json:"oldest_s"` // of the pending
	OldestIs    Accuracy `json:"oldest_is,omitempty"`
	// Dormant says that she is from before a half-open node's loss. Her mail waits until that has caught up, or she is renewed.
	Dormant bool `json:"dormant,omitzero"`
}

// Me says whose mail a client gets. Its Person is empty for the node's own.
type Me struct {
	Node    string `json:"node"`
	Network string `json:"network"`
	Linked  bool   `json:"linked"` // to some friend
	Person  Person `json:"person,omitzero"`
	Partial bool   `json:"partial,omitzero"` // as in [Accepted]
}

// For returns a client whose calls about mail are those of a person. It needs the node's own token.
func (c *Client) For(person string) *Client {
	named := *c
	named.person = &person
	return &named
}

// Me is all that a person's token can learn of the node.
func (c *Client) Me(ctx context.Context) (Me, error) {
	return call[Me](ctx, c, http.MethodGet, "/v1/me", nil, nil)
}

// People returns the node's, by name.
func (c *Client) People(ctx context.Context) ([]Person, error) {
	answer, err := call[struct{ People []Person }](ctx, c, http.MethodGet, "/v1/people", nil, nil)
	return answer.People, err
}

// AddPerson gives a name an inbox. Only the command "voltmesh person" makes tokens.
func (c *Client) AddPerson(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/people/"+url.PathEscape(name), nil, nil)
	return err
}

// RenewPerson lets a [Person.Dormant] have her mail again.
func (c *Client) RenewPerson(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/people/"+url.PathEscape(name)+"/renew", nil, nil)
	return err
}

// RemovePerson erases her inbox and her conversations. What she has sent still goes.
func (c *Client) RemovePerson(ctx context.Context, name string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/people/"+url.PathEscape(name), nil, nil)
	return err
}
