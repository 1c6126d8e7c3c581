//go:build linux

package fleet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/history"
)

const (
	longPoll    = 30 * time.Second
	retryAfter  = 50 * time.Millisecond
	callTimeout = 10 * time.Second // for a call that a running node answers at once
)

// offer sends one row, once. A node that is booting gets the offer as soon as its API is up.
func (r *run) offer(ctx context.Context, index int) history.Offer {
	row := r.scenario.Traffic[index]
	o := history.Offer{Row: index, Answer: history.Rejected}
	b, _ := r.byNode[row.From].state()
	ready := b != nil && closes(ctx, b.ready)
	o.At = r.stamp()
	if ready && r.note(journal.Entry{At: o.At, Offering: &index}) {
		options := client.SendOptions{Deadline: row.Deadline, Urgent: row.Urgent}
		accepted, err := b.client.Send(ctx, r.scenario.Nodes[row.To].Name, r.scenario.Body(index), options)
		if o.Answer = answerOf(err); err == nil {
			o.ID, o.Copies, o.Partial = history.IDOf(accepted.ID), accepted.Copies, accepted.Partial
		}
		r.noteSurprise(r.byNode[row.From], err)
	}
	o.Answered = r.stamp()
	return o
}

func answerOf(err error) history.Answer {
	if err == nil {
		return history.Accepted
	}
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		switch refusal.StatusCode {
		case http.StatusTooManyRequests:
			return history.Busy
		case http.StatusServiceUnavailable:
			return history.CatchingUp
		case http.StatusInsufficientStorage:
			return history.DiskFull
		case http.StatusInternalServerError: // the disk failed during the call, which may have taken effect
			return history.NoAnswer
		}
		return history.Rejected
	}
	// The lab sends no idempotency key, so net/http dials again only for a request of which nothing was written.
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return history.Rejected
	}
	return history.NoAnswer
}

// explained are the refusals that load and faults can cause. The lab breaks no disk under a running node.
var explained = []history.Answer{history.Busy, history.CatchingUp, history.DiskFull}

// noteSurprise counts an error that no fault explains: a refusal that a right request never gets, or a lab that
// has run out of sockets or ports. It shows the first one.
func (r *run) noteSurprise(m *member, err error) {
	_, refused := errors.AsType[*client.Error](err)
	exhausted := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
	if (exhausted || refused && !slices.Contains(explained, answerOf(err))) && r.surprises.Add(1) == 1 {
		r.log.Printf("A call to %s failed in a way that no fault explains: %q", m.name, err)
	}
}
