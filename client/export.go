package client

import (
	"context"
	"io"
	"net/http"
)

// Export writes a dated log of what was sent and received, as CSV. It frees nothing. A token that cannot send gets only what was received.
func (c *Client) Export(ctx context.Context, w io.Writer) error {
	request, err := c.request(ctx, http.MethodGet, "/v1/export", nil, nil)
	if err != nil {
		return err
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)) // the status says enough
		return failure(response, body)
	}
	_, err = io.Copy(w, response.Body)
	return err
}
