package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// A Bulletin is a warning to the whole network, from a name that the authority allows to send one.
type Bulletin struct {
	ID    string   `json:"id"`
	From  string   `json:"from"`
	Body  []byte   `json:"body"`
	AgeS  float64  `json:"age_s"`
	AgeIs Accuracy `json:"age_is,omitempty"`
	LeftS float64  `json:"left_s"` // until it ends, unless it is replaced or withdrawn first
}

// A BulletinPage has the bulletins in force that a cursor had not passed.
type BulletinPage struct {
	Bulletins []Bulletin `json:"bulletins"`
	InForce   []string   `json:"in_force"` // the ids of all; any other has ended
	Cursor    string     `json:"cursor"`
	MaySend   bool       `json:"may_send"` // this node has the right
}

// BulletinOptions may all be zero.
type BulletinOptions struct {
	For            time.Duration // if 0, that of the bulletin that it replaces, or else 6 hours
	Replaces       string        // the id of one of this node's bulletins, which then ends
	IdempotencyKey string        // not with Replaces
}

// SendBulletin starts a bulletin of up to 1,000 bytes on its way to every node, and returns its id.
func (c *Client) SendBulletin(ctx context.Context, body []byte, options BulletinOptions) (id string, _ error) {
	query := url.Values{}
	if options.For != 0 {
		query.Set("for", options.For.String())
	}
	if options.Replaces != "" {
		query.Set("replaces", options.Replaces)
	}
	sent, err := offer[Bulletin](ctx, c, "/v1/bulletins?"+query.Encode(), body, SendOptions{IdempotencyKey: options.IdempotencyKey})
	return sent.ID, err
}

// WithdrawBulletin ends one of this node's bulletins everywhere.
func (c *Client) WithdrawBulletin(ctx context.Context, id string) error {
	_, err := call[struct{}](ctx, c, http.MethodDelete, "/v1/bulletins/"+url.PathEscape(id), nil, nil)
	return err
}

// Bulletins returns those after a cursor ("" for all that are in force). It waits for up to wait, until one comes or ends.
func (c *Client) Bulletins(ctx context.Context, after string, wait time.Duration) (BulletinPage, error) {
	return call[BulletinPage](ctx, c, http.MethodGet, "/v1/bulletins", poll(after, wait), nil)
}
