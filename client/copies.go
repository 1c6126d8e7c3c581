package client

import (
	"encoding/json"
	"net/http"
)

// WithCopies returns a client that calls report before it returns from a cancel, an acknowledgement or an erasure. Like
// [Accepted.Copies], the number counts the disks that hold the change. With 1, the loss of the node's disk would undo it.
// There is no report if the call had nothing to store.
func (c *Client) WithCopies(report func(copies int)) *Client {
	reporting := *c
	reporting.reportCopies = report
	return &reporting
}

// noteCopies leaves out a 202, whose result has the number.
func (c *Client) noteCopies(request *http.Request, status int, body []byte) {
	var answer struct{ Copies int }
	if c.reportCopies != nil && request.Method != http.MethodGet && status == http.StatusOK && json.Unmarshal(body, &answer) == nil && answer.Copies > 0 {
		c.reportCopies(answer.Copies)
	}
}
