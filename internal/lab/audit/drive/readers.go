package drive

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	longPoll = 5 * time.Second
	ackAfter = 10 * time.Second // so that every lost disk holds mail that is read but not freed
	awayFor  = 25 * time.Second // the first of two readers, after each start
	lagBy    = 8 * time.Second  // the second, while the first is there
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

// awake waits until a node's clients run, and reports whether they still should.
func (d *driver) awake(ctx context.Context, n *node) bool {
	return ctx.Err() == nil && (d.Clients[n.name] != record.Absent || d.sleepUntil(ctx, d.Wake))
}

// An inbox is one reader of a node's inbox. The first one also acknowledges, and lists the inbox after each start.
type inbox struct {
	*driver
	node    *node
	reader  int
	cursor  string
	warned  bool // that the cursor had lost its place
	reads   int
	unacked []mark
	other   *inbox          // the second reader, if there is one
	seen    map[string]bool // by a second reader
}

// A mark is the cursor after a page.
type mark struct {
	at     record.Time
	cursor string
	reads  int
	ids    []string
}

func (b *inbox) follow(ctx context.Context) {
	for listed := int32(0); b.awake(ctx, b.node); {
		boots := b.node.boots.Load()
		away := boots > 0 && b.now() < record.Time(b.node.started.Load())+awayFor
		wait, state := longPoll, whole
		if b.reader == 0 && boots != listed {
			if state = b.list(ctx); state == whole {
				listed = boots
				continue
			}
			wait = retryAfter // so that it sees when the node has caught up
		}
		switch {
		case state == closed, b.other != nil && away, b.read(ctx, wait) < 0:
			sleep(ctx, retryAfter)
		case b.reader > 0:
			for until := b.now() + lagBy; !away && boots == b.node.boots.Load() && b.now() < until && sleep(ctx, retryAfter); {
			}
		case b.Clients[b.node.name] != record.Bare && !slices.Contains(b.Hoarders, b.node.name):
			b.acknowledge(ctx)
		}
	}
}

// read takes a page, and returns its length or -1.
func (b *inbox) read(ctx context.Context, wait time.Duration) int {
	begun, client := b.now(), b.Clients[b.node.name]
	got, ok := b.ask(b.node, "inbox", func() answer { return b.node.page(ctx, "inbox", b.cursor, wait) })
	if !ok {
		return -1
	}
	b.reads, b.warned = b.reads+len(got.Messages), b.warned || got.warned
	page := mark{at: b.now(), cursor: got.Cursor, reads: b.reads}
	b.mu.Lock()
	for _, m := range got.Messages {
		page.ids = append(page.ids, m.ID)
		b.Reads = append(b.Reads, record.Read{
			Begun: begun, At: page.at, Node: b.node.name, Reader: b.reader, From: m.From, ID: m.ID,
			Digest: record.Digest(m.Body), Hops: m.Hops, Urgent: m.Urgent, Age: time.Duration(m.AgeS * float64(time.Second)),
			AgeIs: m.AgeIs, Recovered: m.Recovered, Warned: b.warned,
		})
		if b.reader > 0 {
			b.seen[m.ID] = true
		} else if client != record.Absent {
			b.arrival.Store(int64(page.at))
		}
	}
	b.mu.Unlock()
	switch {
	case client != record.Bare:
		b.cursor = got.Cursor
		if len(page.ids) > 0 {
			b.unacked = append(b.unacked, page)
		}
	case len(page.ids) > 0 && !b.ack(ctx, page):
		return -1
	}
	return len(page.ids)
}

// acknowledge frees old pages that every reader has had, about once in two seconds. It does not wait, because that
// would hold up the reading.
func (b *inbox) acknowledge(ctx context.Context) {
	if len(b.unacked) == 0 || b.now() < b.unacked[0].at+ackAfter+2*time.Second {
		return
	}
	var upTo mark
	for len(b.unacked) > 0 && b.now() >= b.unacked[0].at+ackAfter && (b.other == nil || b.other.has(b.unacked[0].ids)) {
		upTo, b.unacked = b.unacked[0], b.unacked[1:]
	}
	if upTo.reads > 0 {
		b.acking.Go(func() { b.ack(ctx, upTo) })
	}
}

func (b *inbox) has(ids []string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return !slices.ContainsFunc(ids, func(id string) bool { return !b.seen[id] })
}

func (b *inbox) ack(ctx context.Context, upTo mark) bool {
	add(b.driver, &b.Acks, record.Ack{At: b.now(), Node: b.node.name, Reads: upTo.reads})
	_, ok := b.ask(b.node, "ack", func() answer { return b.node.ack(ctx, upTo.cursor) })
	if ok {
		add(b.driver, &b.Acks, record.Ack{At: b.now(), Node: b.node.name, Reads: upTo.reads, OK: true})
	}
	return ok
}

// An openness is how far a node answers.
type openness int

const (
	closed openness = iota
	halfOpen
	whole
)

// list reads the whole inbox from its start, if the node has all of that.
func (b *inbox) list(ctx context.Context) openness {
	listing := record.Listing{Node: b.node.name}
	for cursor := ""; ; {
		begun := b.now()
		got, ok := b.ask(b.node, "listing", func() answer { return b.node.page(ctx, "inbox", cursor, 0) })
		if !ok {
			return closed
		} else if got.Partial {
			return halfOpen
		}
		if listing.At == 0 {
			listing.Begun, listing.At = begun, b.now()
		}
		if cursor = got.Cursor; len(got.Messages) == 0 {
			add(b.driver, &b.Listings, listing)
			return whole
		}
		for _, m := range got.Messages {
			listing.IDs = append(listing.IDs, m.ID)
		}
	}
}
