package drive

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	bootQueries = 10
	lastQueries = 40
	outboxEvery = 12 * time.Second
)

// A feed is a client that follows a node's outcomes, and asks each boot about earlier ids.
type feed struct {
	*driver
	node   *node
	warned bool // that the cursor had lost its place
	cursor string
	boots  int32                 // when it got that cursor
	told   map[record.State]bool // without their times, by a client that starts again from the oldest
}

func (f *feed) follow(ctx context.Context) {
	for queried := int32(0); f.awake(ctx, f.node); {
		boots, wait := f.node.boots.Load(), longPoll
		if boots != queried {
			wait = 0
		}
		if f.read(ctx, wait) < 0 {
			sleep(ctx, retryAfter)
		} else if boots != queried {
			queried = boots
			f.query(ctx, bootQueries)
		}
	}
}

// read takes a page, and returns its length or -1.
func (f *feed) read(ctx context.Context, wait time.Duration) int {
	client, boots := f.Clients[f.node.name], f.node.boots.Load()
	if boots != f.boots && (client == record.Bare || client == record.Two) {
		f.cursor, f.boots, f.told = "", boots, map[record.State]bool{}
		f.mu.Lock()
		for _, s := range f.States {
			if s.Node == f.node.name {
				s.At, s.Warned = 0, false
				f.told[s] = true
			}
		}
		f.mu.Unlock()
	}
	got, ok := f.ask(f.node, "outcomes", func() answer { return f.node.page(ctx, "outcomes", f.cursor, wait) })
	if !ok {
		return -1
	}
	f.warned = f.warned || got.warned
	for _, o := range got.Outcomes {
		if s := (record.State{Node: f.node.name, ID: o.ID, To: o.To, State: o.word()}); !f.told[s] {
			maps.DeleteFunc(f.told, func(old record.State, _ bool) bool { return old.ID == s.ID }) // what follows it is news too
			s.At, s.Warned = f.now(), f.warned
			add(f.driver, &f.States, s)
			if record.Final(s.State) {
				f.node.settled.Store(s.ID, true)
			}
		}
	}
	f.cursor = got.Cursor
	return len(got.Outcomes)
}

// query asks for the state of about that many ids, spread over all that the node has given out.
func (f *feed) query(ctx context.Context, count int) {
	f.mu.Lock()
	ids := f.node.ids
	f.mu.Unlock()
	for i := len(ids) - 1; i >= 0 && ctx.Err() == nil; i -= 1 + len(ids)/count {
		begun := f.now()
		got := f.node.get(ctx, "/v1/sent/"+ids[i])
		state := record.State{At: f.now(), Node: f.node.name, ID: ids[i], To: got.To, State: got.word()}
		add(f.driver, &f.Queries, record.Query{Said: state, Begun: begun, Status: got.status})
	}
}

func (d *driver) followOutbox(ctx context.Context, n *node) {
	for d.awake(ctx, n) && sleep(ctx, outboxEvery) {
		d.listOutbox(ctx, n)
	}
}

// listOutbox reads all of /v1/outbox.
func (d *driver) listOutbox(ctx context.Context, n *node) {
	d.mu.Lock()
	ids := n.ids
	d.mu.Unlock()
	outbox, boots := record.Outbox{Begun: d.now(), Node: n.name, Couriers: map[string][]string{}}, n.boots.Load()
	for cursor := ""; ; {
		got, ok := d.ask(n, "outbox", func() answer { return n.page(ctx, "outbox", cursor, 0) })
		if !ok || boots != n.boots.Load() {
			return
		}
		outbox.At, outbox.Partial = d.now(), outbox.Partial || got.Partial
		for _, m := range got.Messages {
			outbox.Waiting = append(outbox.Waiting, record.State{At: outbox.At, Node: n.name, ID: m.ID, To: m.To, State: m.word()})
			if len(m.Couriers) > 0 {
				outbox.Couriers[m.ID] = m.Couriers
			}
		}
		if len(got.Messages) == 0 || slices.Contains([]string{"", cursor}, got.Cursor) {
			outbox.Omitted = d.askOmitted(ctx, n, ids, outbox.Waiting, boots)
			add(d, &d.Outboxes, outbox)
			return
		}
		cursor = got.Cursor
	}
}

// askOmitted asks /v1/sent about the ids that are neither listed nor known to have settled. When an outcome is read
// says little about when it was there to read, but this shows whether the outbox was right to leave them out.
func (d *driver) askOmitted(ctx context.Context, n *node, ids []string, listed []record.State, boots int32) (states []record.State) {
	for _, id := range ids {
		if _, settled := n.settled.Load(id); settled || slices.ContainsFunc(listed, func(s record.State) bool { return s.ID == id }) {
			continue
		}
		if got := n.get(ctx, "/v1/sent/"+id); got.status == http.StatusOK && boots == n.boots.Load() {
			states = append(states, record.State{At: d.now(), Node: n.name, ID: id, To: got.To, State: got.word()})
		}
	}
	return states
}
