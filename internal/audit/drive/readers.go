package drive

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/audit/record"
)

const (
	longPoll    = 5 * time.Second
	ackAfter    = 10 * time.Second // so that every lost disk holds mail that is read but not freed
	bootQueries = 10
	lastQueries = 40
)

// ask makes a call that should answer 200, and notes it if it does not.
func (d *driver) ask(n *node, what string, call func() answer) (answer, bool) {
	begun := d.now()
	got := call()
	if got.status != http.StatusOK && !strings.Contains(got.Error, context.Canceled.Error()) {
		add(d, &d.Oddities, record.Oddity{Begun: begun, Done: d.now(), Node: n.name, What: what + ": " + got.Error, Status: got.status})
	}
	return got, got.status == http.StatusOK
}

// An inbox is a client that keeps one cursor through every fault, and acknowledges late.
type inbox struct {
	*driver
	node    *node
	cursor  string
	reads   int
	unacked []mark
}

// A mark is the cursor after a page.
type mark struct {
	at     record.Time
	cursor string
	reads  int
}

func (b *inbox) follow(ctx context.Context) {
	for listed := int32(0); ctx.Err() == nil; {
		if boots := b.node.boots.Load(); boots != listed && b.list(ctx) {
			listed = boots
		} else if boots != listed || b.read(ctx, longPoll) < 0 {
			sleep(ctx, retryAfter)
		} else if !slices.Contains(b.Hoarders, b.node.name) {
			b.acknowledge(ctx)
		}
	}
}

// read takes a page, and returns its length or -1.
func (b *inbox) read(ctx context.Context, wait time.Duration) int {
	got, ok := b.ask(b.node, "inbox", func() answer { return b.node.page(ctx, "inbox", b.cursor, wait) })
	if !ok {
		return -1
	}
	for _, m := range got.Messages {
		add(b.driver, &b.Reads, record.Read{At: b.now(), Node: b.node.name, From: m.From, ID: m.ID, Digest: record.Digest(m.Body), Hops: m.Hops})
	}
	if b.cursor, b.reads = got.Cursor, b.reads+len(got.Messages); len(got.Messages) > 0 {
		b.unacked = append(b.unacked, mark{b.now(), b.cursor, b.reads})
	}
	return len(got.Messages)
}

// acknowledge frees old pages about once in two seconds. It does not wait, because that would hold up the reading.
func (b *inbox) acknowledge(ctx context.Context) {
	if len(b.unacked) == 0 || b.now() < b.unacked[0].at+ackAfter+2*time.Second {
		return
	}
	var upTo mark
	for len(b.unacked) > 0 && b.now() >= b.unacked[0].at+ackAfter {
		upTo, b.unacked = b.unacked[0], b.unacked[1:]
	}
	add(b.driver, &b.Acks, record.Ack{At: b.now(), Node: b.node.name, Reads: upTo.reads})
	b.acking.Go(func() {
		if _, ok := b.ask(b.node, "ack", func() answer { return b.node.ack(ctx, upTo.cursor) }); ok {
			add(b.driver, &b.Acks, record.Ack{At: b.now(), Node: b.node.name, Reads: upTo.reads, OK: true})
		}
	})
}

// list reads the whole inbox from its start, and reports whether it could.
func (b *inbox) list(ctx context.Context) bool {
	listing := record.Listing{Node: b.node.name}
	for cursor := ""; ; {
		begun := b.now()
		got, ok := b.ask(b.node, "listing", func() answer { return b.node.page(ctx, "inbox", cursor, 0) })
		if !ok {
			return false
		}
		if listing.At == 0 {
			listing.Begun, listing.At = begun, b.now()
		}
		if cursor = got.Cursor; len(got.Messages) == 0 {
			add(b.driver, &b.Listings, listing)
			return true
		}
		for _, m := range got.Messages {
			listing.IDs = append(listing.IDs, m.ID)
		}
	}
}

// A feed is a client that follows a node's outcomes with one cursor, and asks each boot about earlier ids.
type feed struct {
	*driver
	node   *node
	cursor string
}

func (f *feed) follow(ctx context.Context) {
	for queried := int32(0); ctx.Err() == nil; {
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
	got, ok := f.ask(f.node, "outcomes", func() answer { return f.node.page(ctx, "outcomes", f.cursor, wait) })
	if !ok {
		return -1
	}
	for _, o := range got.Outcomes {
		add(f.driver, &f.States, record.State{At: f.now(), Node: f.node.name, ID: o.ID, To: o.To, State: o.word()})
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
