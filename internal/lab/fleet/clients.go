//go:build linux

package fleet

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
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
			o.ID, o.Copies = history.IDOf(accepted.ID), accepted.Copies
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
		}
		return history.Rejected
	}
	// The lab sends no idempotency key, so net/http dials again only for a request of which nothing was written.
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return history.Rejected
	}
	return history.NoAnswer
}

// A reader follows one of a node's two feeds, and keeps its cursor through the node's restarts and lost disks.
type reader struct {
	cursor string
	// read records what comes after the cursor, and returns how much that was and the cursor to go on from.
	read func(ctx context.Context, c *client.Client, after string, wait time.Duration) (int, string, error)
}

// follow starts a reader on every node. finish stops them, after a last look at each node that is running.
func (r *run) follow(ctx context.Context, newReader func(*member) *reader) (finish func()) {
	polling, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, m := range r.members {
		reader := newReader(m)
		readers.Go(func() {
			for b := m.await(polling); b != nil; b = m.await(polling) {
				if _, err := reader.next(polling, b, longPoll); err != nil {
					r.noteSurprise(m, err)
					sleep(polling, retryAfter)
				}
			}
			lastLook, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			for b := m.running(); b != nil && closes(lastLook, b.ready); {
				if more, err := reader.next(lastLook, b, 0); err != nil {
					sleep(lastLook, retryAfter)
				} else if !more {
					return
				}
			}
		})
	}
	return func() { stop(); readers.Wait() }
}

func (r *reader) next(ctx context.Context, b *boot, wait time.Duration) (some bool, err error) {
	count, cursor, err := r.read(ctx, b.client, r.cursor, wait)
	if err == nil {
		r.cursor = cursor
	}
	return count > 0, err
}

func (r *run) outcomeReader(m *member) *reader {
	return &reader{r.past.outcomes[m.node], func(ctx context.Context, c *client.Client, after string, wait time.Duration) (int, string, error) {
		page, err := c.Outcomes(ctx, after, wait)
		e := journal.Entry{At: r.stamp(), Cursor: page.Cursor}
		for _, o := range page.Outcomes {
			state := history.StateOf(string(o.State), string(o.Reason))
			e.Outcomes = append(e.Outcomes, history.Outcome{Node: m.node, At: e.At, ID: history.IDOf(o.ID), State: state})
		}
		if len(e.Outcomes) > 0 {
			r.note(e)
		}
		return len(e.Outcomes), page.Cursor, err
	}}
}

// inboxReader acknowledges on the side, until acking ends, so that a slow sync never delays the next read.
func (r *run) inboxReader(acking context.Context, m *member) *reader {
	unacknowledged := make(chan string, 1)
	go r.acknowledge(acking, m, unacknowledged)
	return &reader{r.past.inbox[m.node], func(ctx context.Context, c *client.Client, after string, wait time.Duration) (int, string, error) {
		page, err := c.Inbox(ctx, after, wait)
		e := journal.Entry{At: r.stamp(), Cursor: page.Cursor}
		for _, message := range page.Messages {
			from, known := r.index[message.From]
			if !known {
				from = history.Stranger
			}
			e.Reads = append(e.Reads, history.Read{
				Node: m.node, At: e.At, ID: history.IDOf(message.ID), From: from,
				Hops: message.Hops, Bytes: len(message.Body), Digest: history.Digest(message.Body),
			})
		}
		if len(e.Reads) > 0 && r.note(e) {
			select {
			case <-unacknowledged: // the newer cursor covers it
			default:
			}
			unacknowledged <- page.Cursor
		}
		return len(page.Messages), page.Cursor, err
	}}
}

func (r *run) acknowledge(ctx context.Context, m *member, cursors <-chan string) {
	for {
		select {
		case <-ctx.Done():
			return
		case cursor := <-cursors:
			for b := m.await(ctx); b != nil && len(cursors) == 0; b = m.await(ctx) {
				err := b.client.Ack(ctx, cursor)
				if err == nil {
					break
				}
				r.noteSurprise(m, err)
				sleep(ctx, retryAfter)
			}
		}
	}
}

// noteSurprise counts an error that no fault explains: a refusal that a right request never gets, or a lab that
// has run out of sockets or ports. It shows the first one.
func (r *run) noteSurprise(m *member, err error) {
	_, refused := errors.AsType[*client.Error](err)
	exhausted := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
	if (exhausted || refused && answerOf(err) == history.Rejected) && r.surprises.Add(1) == 1 {
		r.log.Printf("A call to %s failed in a way that no fault explains: %q", m.name, err)
	}
}
