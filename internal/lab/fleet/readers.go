//go:build linux

package fleet

import (
	"cmp"
	"context"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/fleet/journal"
	"harborline.example/voltmesh/internal/lab/history"
	"harborline.example/voltmesh/internal/lab/scenario"
)

// A reader follows one of a node's two feeds.
type reader struct {
	rest time.Duration // after each look
	// read records what has come, waiting for that if need be, and reports whether there was any.
	read func(ctx context.Context, b *boot, wait time.Duration) (some bool, err error)
}

// follow starts a reader on every node that has one. finish stops them, after a last look at each node that is running.
func (r *run) follow(ctx context.Context, newReader func(*member) *reader) (finish func()) {
	polling, stop := context.WithCancel(ctx)
	var readers sync.WaitGroup
	for _, m := range r.members {
		reader := newReader(m)
		if reader == nil {
			continue
		}
		readers.Go(func() {
			if r.Clients.Of(m.node) == scenario.NoClient && closes(polling, r.begun) {
				r.sleepUntil(polling, r.scenario.FirstLook())
			}
			for b := m.await(polling); b != nil; b = m.await(polling) {
				if _, err := reader.read(polling, b, longPoll); err != nil {
					r.noteSurprise(m, err)
					sleep(polling, retryAfter)
				}
				sleep(polling, reader.rest)
			}
			lastLook, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			for b := m.running(); b != nil && closes(lastLook, b.ready); {
				if more, err := reader.read(lastLook, b, 0); err != nil {
					sleep(lastLook, retryAfter)
				} else if !more {
					return
				}
			}
		})
	}
	return func() { stop(); readers.Wait() }
}

func (r *run) outcomeReader(m *member) *reader {
	if r.Clients.Of(m.node) == scenario.NoCursor {
		return r.forgetfulOutcomeReader(m)
	}
	cursor, warned := r.past.outcomes[m.node], false
	return &reader{read: func(ctx context.Context, b *boot, wait time.Duration) (bool, error) {
		page, err := b.client.Outcomes(ctx, cursor, wait)
		if from, lost := client.LostPlace(err); lost {
			cursor, warned = from, true
			page, err = b.client.Outcomes(ctx, cursor, wait)
		}
		if err != nil {
			return false, err
		}
		cursor = page.Cursor
		r.noteOutcomes(m, page.Outcomes, cursor, warned)
		return len(page.Outcomes) > 0, nil
	}}
}

// forgetfulOutcomeReader shows no boot a cursor of an earlier one. It reads each boot's feed from the start, and records
// where the latest state of a message differs from the one that it knew.
func (r *run) forgetfulOutcomeReader(m *member) *reader {
	var last *boot
	var cursor string
	known := map[history.ID]history.State{}
	return &reader{read: func(ctx context.Context, b *boot, wait time.Duration) (bool, error) {
		after := cursor
		if b != last {
			after = ""
		}
		var feed []client.Outcome
		for more := true; more; wait = 0 {
			page, err := b.client.Outcomes(ctx, after, wait)
			if from, lost := client.LostPlace(err); lost { // a node can catch up in the middle of a boot
				page, err = b.client.Outcomes(ctx, from, wait)
			}
			if err != nil {
				return false, err
			}
			feed, after, more = append(feed, page.Outcomes...), page.Cursor, len(page.Outcomes) > 0 && b != last
		}
		last, cursor = b, after
		latest := map[string]int{}
		for i, o := range feed {
			latest[o.ID] = i
		}
		var news []client.Outcome
		for i, o := range feed {
			id := history.IDOf(o.ID)
			if latest[o.ID] == i && stateOf(o) != cmp.Or(known[id], r.past.states[id]) {
				known[id], news = stateOf(o), append(news, o)
			}
		}
		r.noteOutcomes(m, news, "", false)
		return len(feed) > 0, nil
	}}
}

func stateOf(o client.Outcome) history.State {
	return history.StateOf(string(o.State), string(o.Reason))
}

func (r *run) noteOutcomes(m *member, outcomes []client.Outcome, cursor string, warned bool) {
	e := journal.Entry{At: r.stamp(), Cursor: cursor}
	for _, o := range outcomes {
		e.Outcomes = append(e.Outcomes, history.Outcome{Node: m.node, At: e.At, ID: history.IDOf(o.ID), State: stateOf(o), Warned: warned})
	}
	if len(e.Outcomes) > 0 {
		r.note(e)
	}
}

// inboxReader makes the first or the second reader of a node's inbox, or nil if it has no second. One with a cursor
// acknowledges on the side, until acking ends, so that a slow sync never delays the next read.
func (r *run) inboxReader(acking context.Context, m *member, which int) *reader {
	kind, rest := r.Clients.Of(m.node), time.Duration(0)
	switch {
	case which == 1 && kind != scenario.TwoReaders:
		return nil
	case which == 1:
		rest = scenario.SecondReaderEvery
	case kind == scenario.NoCursor:
		return r.forgetfulInboxReader(m)
	}
	cursor, unacknowledged := r.past.inbox[[2]int{m.node, which}], make(chan string, 1)
	if which == 1 || kind != scenario.TwoReaders {
		go r.acknowledge(acking, m, unacknowledged)
	}
	warned := false
	return &reader{rest, func(ctx context.Context, b *boot, wait time.Duration) (bool, error) {
		page, err := b.client.Inbox(ctx, cursor, wait)
		if from, lost := client.LostPlace(err); lost {
			cursor, warned = from, true
			page, err = b.client.Inbox(ctx, cursor, wait)
		}
		if err != nil {
			return false, err
		}
		cursor = page.Cursor
		if r.noteReads(m, which, page, warned) {
			select {
			case <-unacknowledged: // the newer cursor covers it
			default:
			}
			unacknowledged <- cursor
		}
		return len(page.Messages) > 0, nil
	}}
}

// forgetfulInboxReader reads the oldest page and acknowledges it. If that fails, it starts again.
func (r *run) forgetfulInboxReader(m *member) *reader {
	return &reader{read: func(ctx context.Context, b *boot, wait time.Duration) (bool, error) {
		page, err := b.client.Inbox(ctx, "", wait)
		if err != nil || !r.noteReads(m, 0, page, false) {
			return false, err
		}
		asked := r.stamp()
		if err := b.client.Ack(ctx, page.Cursor); err != nil {
			return true, err
		}
		e := journal.Entry{At: r.stamp()}
		for _, message := range page.Messages {
			e.Acks = append(e.Acks, history.Ack{Node: m.node, At: asked, Answered: e.At, ID: history.IDOf(message.ID)})
		}
		r.note(e)
		return true, nil
	}}
}

// noteReads reports whether the page has messages, which are now on record.
func (r *run) noteReads(m *member, reader int, page client.InboxPage, warned bool) bool {
	e := journal.Entry{At: r.stamp(), Cursor: page.Cursor}
	for _, message := range page.Messages {
		from, known := r.index[message.From]
		if !known {
			from = history.Stranger
		}
		e.Reads = append(e.Reads, history.Read{
			Node: m.node, At: e.At, ID: history.IDOf(message.ID), From: from, Reader: reader,
			Hops: message.Hops, Bytes: len(message.Body), Digest: history.Digest(message.Body), Recovered: message.Recovered, Warned: warned,
		})
	}
	return len(e.Reads) > 0 && r.note(e)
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
