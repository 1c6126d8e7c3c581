package client

import (
	"context"
	"encoding/json"
	"net/http"
)

// An Offer is one message of a batch.
type Offer struct {
	To   string `json:"to"`
	Body []byte `json:"body,omitempty"`
	Key  string `json:"key,omitempty"` // its idempotency key

	// These take the place of those in the options.
	Type    string `json:"type,omitempty"`
	ReplyTo string `json:"reply_to,omitempty"`
}

// A Result is what a Send of one offer would have been answered.
type Result struct {
	Status      int      `json:"status"` // 202 if it is on disk; 500 leaves that open
	ID          string   `json:"id,omitempty"`
	Copies      int      `json:"copies,omitempty"`
	Barred      Obstacle `json:"barred,omitzero"` // as in Accepted
	Code        string   `json:"code,omitempty"`
	Error       string   `json:"error,omitempty"`
	RetryAfterS int      `json:"retry_after_s,omitempty"`
	Partial     bool     `json:"partial,omitzero"` // as in [Accepted]
}

// SendBatch offers up to 256 messages in order, in up to 256 KiB of JSON, and returns a result for each. Once one is
// refused as busy, so are the later ones to that name. The key of the options is not used.
func (c *Client) SendBatch(ctx context.Context, offers []Offer, options SendOptions) ([]Result, error) {
	body, _ := json.Marshal(map[string][]Offer{"messages": append([]Offer{}, offers...)}) // strings and bytes always can be
	answer, err := call[map[string][]Result](ctx, c, http.MethodPost, "/v1/batch", options.query(), body)
	return answer["results"], err
}
