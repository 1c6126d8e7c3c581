package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// A Sweep is an office's question to many names: how are you?
type Sweep struct {
	ID    string  `json:"id"`
	Over  bool    `json:"over"` // no name waits, or its time is up
	TookS float64 `json:"took_s"`
	// These count the names. Answered includes those of earlier releases.
	Answered int          `json:"answered"`
	Waiting  int          `json:"waiting"`
	Silent   int          `json:"silent"`
	Nodes    []NodeHealth `json:"nodes,omitempty"` // in the order of the list, if they were asked for
}

// A NodeState is what a sweep has found out about a name.
type NodeState string

// The states.
const (
	NodeAnswered NodeState = "answered"
	NodeEarlier  NodeState = "earlier" // it is up, and runs a release that says no more
	NodeWaiting  NodeState = "waiting" // for its turn, as behind a slow radio
	NodeSilent   NodeState = "silent"  // off, cut off or mistyped
)

// NodeHealth is one name of a sweep. All after State is the node's own word, and is zero unless that is NodeAnswered.
type NodeHealth struct {
	Name      string    `json:"name"`
	Answered  bool      `json:"answered"` // it is known to be up
	State     NodeState `json:"state"`
	Version   string    `json:"version"`
	Warnings  []string  `json:"warnings"` // their codes
	Friends   int       `json:"friends"`
	FriendsUp int       `json:"friends_up"`
	FullLinks int       `json:"full_links"`
	UptimeS   float64   `json:"uptime_s"`
}

// BeginSweep has the node ask each name of a list, for so long at most. It ends the sweep before. The node needs the authority's leave.
func (c *Client) BeginSweep(ctx context.Context, list string, most time.Duration) (Sweep, error) {
	return call[Sweep](ctx, c, http.MethodPost, "/v1/health", url.Values{"for": {most.String()}}, []byte(list))
}

// Sweep returns how far a sweep has come.
func (c *Client) Sweep(ctx context.Context, id string, withNodes bool) (Sweep, error) {
	return call[Sweep](ctx, c, http.MethodGet, "/v1/health/"+url.PathEscape(id), url.Values{"nodes": {strconv.FormatBool(withNodes)}}, nil)
}
