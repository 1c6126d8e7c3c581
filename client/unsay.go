package client

import (
	"context"
	"net/url"
)

// UnsayAfter is like Unsay, with a cursor of the conversations from before the first Say. Without that, a node that has
// once lost a disk calls a message unknown if it has no record of it.
func (c *Client) UnsayAfter(ctx context.Context, cursor, to string, body []byte, options SendOptions) (Outcome, error) {
	options.Deadline = 0
	query := options.query()
	query.Set("after", cursor)
	path := "/v1/conversations/" + url.PathEscape(to) + "/cancel?" + query.Encode()
	return offer[Outcome](ctx, c, path, body, SendOptions{IdempotencyKey: options.IdempotencyKey})
}
