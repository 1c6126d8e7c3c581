package drive

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	gatherFor  = 10 * time.Millisecond
	batchBytes = 160 << 10 // of bodies, so that the call stays under 256 KiB in base64
)

type message struct {
	To   string `json:"to"`
	Key  string `json:"key,omitempty"`
	Body []byte `json:"body"`
}

func (d *driver) offerAlone(ctx context.Context, n *node, terms string, m message) record.Call {
	return n.call(ctx, http.MethodPost, "/v1/send/"+m.To+terms, m.Key, m.Body).asCall()
}

func (a answer) asCall() record.Call {
	return record.Call{Status: a.status, ID: a.ID, Copies: a.Copies, Partial: a.Partial, RetryAfter: a.header.Get("Retry-After"), Error: a.Error}
}

type batchKey struct{ node, terms string }

// A batch is the offers that one node's clients make on the same terms at about the same time.
type batch struct {
	number, bytes int
	messages      []message
	answer        func() answer // makes the call once, and gives each of them its answer
}

func (d *driver) offerInBatch(ctx context.Context, n *node, terms string, m message) record.Call {
	key := batchKey{n.name, terms}
	d.mu.Lock()
	b := d.gathering[key]
	if b == nil || b.bytes+len(m.Body) > batchBytes {
		d.batches++
		b = &batch{number: d.batches}
		b.answer, d.gathering[key] = sync.OnceValue(func() answer { return d.sendBatch(ctx, key, b) }), b
	}
	place := len(b.messages)
	b.messages, b.bytes = append(b.messages, m), b.bytes+len(m.Body)
	d.mu.Unlock()

	got := b.answer()
	c := got.asCall()
	if got.status == http.StatusOK && len(got.Results) == len(b.messages) { // otherwise the judge finds 200 odd
		r := got.Results[place]
		c = record.Call{Status: r.Status, ID: r.ID, Copies: r.Copies, Partial: r.Partial, Error: r.Error}
		if r.RetryAfterS > 0 {
			c.RetryAfter = strconv.Itoa(r.RetryAfterS)
		}
	}
	c.Batch, c.Place = b.number, place
	return c
}

func (d *driver) sendBatch(ctx context.Context, key batchKey, b *batch) answer {
	sleep(ctx, gatherFor)
	d.mu.Lock()
	if d.gathering[key] == b {
		delete(d.gathering, key)
	}
	d.mu.Unlock()
	body, _ := json.Marshal(map[string][]message{"messages": b.messages}) // strings and bytes always encode
	return d.nodes[key.node].call(ctx, http.MethodPost, "/v1/batch"+key.terms, "", body)
}
