//go:build linux

package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/report"
	"harborline.example/voltmesh/internal/lab/scenario"
	"harborline.example/voltmesh/internal/lab/thin"
)

// A thinNetwork is a fleet that the plays of package thin drive.
type thinNetwork struct {
	*fleet
	ctx     context.Context
	stop    context.CancelFunc
	seen    *thin.Log
	clients sync.WaitGroup
}

// StartThin starts a scenario's nodes and links, but not its traffic or faults, and does not wait for them to settle.
func StartThin(ctx context.Context, s *scenario.Scenario, o Options, log *thin.Log) (thin.Network, error) {
	n := &thinNetwork{fleet: newFleet(s, o, nil), seen: log}
	if err := n.launch(ctx); err != nil {
		return nil, errors.Join(err, n.close())
	}
	n.ctx, n.stop = context.WithCancel(ctx)
	for _, m := range n.members {
		n.withClient(m.node, func(c *client.Client) { n.read(m.node, c) })
	}
	return n, nil
}

// withClient does something in the background, once a node's API is up.
func (n *thinNetwork) withClient(node int, do func(*client.Client)) {
	n.clients.Go(func() {
		if b := n.byNode[node].running(); b != nil && closes(n.ctx, b.ready) {
			do(b.client)
		}
	})
}

func (n *thinNetwork) read(node int, c *client.Client) {
	for cursor := ""; n.ctx.Err() == nil; {
		page, err := c.Inbox(n.ctx, cursor, longPoll)
		if err != nil {
			sleep(n.ctx, retryAfter)
		}
		for _, m := range page.Messages {
			n.seen.Read(n.Now(), node, m.Body)
		}
		if len(page.Messages) > 0 {
			cursor = page.Cursor
			_ = c.Ack(n.ctx, cursor) // the next one covers it
		}
	}
}

func (n *thinNetwork) Offer(t *thin.Text) {
	n.withClient(t.From, func(c *client.Client) {
		send := func() (client.Accepted, error) {
			return c.Send(n.ctx, n.scenario.Nodes[t.To].Name, t.Body, client.SendOptions{Deadline: scenario.MaxDeadline})
		}
		accepted, err := send()
		for ; err != nil && answerOf(err).Refused() && sleep(n.ctx, thin.RetryAfter); accepted, err = send() {
			n.seen.Refused()
		}
		for err == nil && n.ctx.Err() == nil {
			if outcome, err := c.Sent(n.ctx, accepted.ID, longPoll); err != nil {
				sleep(n.ctx, retryAfter)
			} else if outcome.State != client.Pending {
				n.seen.Settled(n.Now(), t, outcome.State == client.Delivered)
				return
			}
		}
	})
}

func (n *thinNetwork) Now() time.Duration { return time.Since(n.launched) }

func (n *thinNetwork) Pass(d time.Duration) error {
	if sleep(n.ctx, d) && n.crashes.Load() > 0 {
		return fmt.Errorf("a node crashed: keep its log with --keep, in %s", n.root)
	}
	return context.Cause(n.ctx)
}

func (n *thinNetwork) Air() report.Air { return n.meters.Total() }

func (n *thinNetwork) Close() error {
	n.stop()
	n.clients.Wait()
	return n.close()
}
