package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

func TestTwoNodesThroughKills(t *testing.T) {
	long.Test(t)
	testKills(t, 2, 0, 1)
}
func TestLineOfFiveThroughKills(t *testing.T) {
	long.Test(t)
	testKills(t, 5, 0, 2, 4)
}

// numbered is the body of message i. Some take many packets.
func numbered(i int) string { return strings.Repeat(fmt.Sprint(i, ";"), 1+i%7/6*1500) }

// testKills keeps mail flowing from one end of a line to the other, while each victim is killed and started again.
func testKills(t *testing.T, n int, victims ...int) {
	t.Parallel()
	members := line(t, n)
	from, to := members[0], members[n-1]
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()

	// The sender repeats each offer under its key until it is accepted, as a client must that loses an answer.
	var ids []string
	var allowed, accepted, read atomic.Int64
	clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if i := len(ids); int64(i) < allowed.Load() {
				if a, err := from.api.Send(ctx, to.name, []byte(numbered(i)), client.SendOptions{IdempotencyKey: fmt.Sprint(i)}); err == nil {
					ids = append(ids, a.ID)
					accepted.Add(1)
				}
			}
		}
	})
	// The reader keeps its cursor across the restarts.
	var inbox []client.Message
	clients.Go(func() {
		for cursor := ""; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if page, err := to.api.Inbox(ctx, cursor, time.Minute); err == nil {
				cursor, inbox = page.Cursor, append(inbox, page.Messages...)
				read.Store(int64(len(inbox)))
			}
		}
	})
	const round = 40
	for _, i := range victims {
		before := allowed.Add(round) - round
		eventually(t, "mail to flow", func() bool { return read.Load() >= before+5 })
		members[i].kill()
		allowed.Add(round)
		if i > 0 {
			eventually(t, "mail to pile up", func() bool { return accepted.Load() >= before+round+5 })
		}
		members[i].start()
	}
	total := allowed.Load()
	eventually(t, "all mail to arrive", func() bool { return accepted.Load() == total && read.Load() >= total })
	cancel()
	clients.Wait()

	var lines, wandered []string
	for i, m := range inbox {
		if i >= len(ids) || m.ID != ids[i] || m.From != from.name || string(m.Body) != numbered(i) {
			t.Fatalf("message %d of %d is %s from %s: %.20q", i, len(ids), m.ID, m.From, m.Body)
		}
		// A message that meets a break may turn back while the fields fall, so it takes an even number of extra hops.
		// That needs a relay. Only 512 hops are promised: 64 extra is a guard against wandering, four times the most seen.
		if extra := m.Hops - (n - 1); extra < 0 || extra%2 == 1 || extra > 64 || n == 2 && extra != 0 {
			wandered = append(wandered, fmt.Sprintf("%d took %d", i, m.Hops))
		}
		if outcome, err := from.api.Sent(t.Context(), m.ID, patience); err != nil || outcome.State != client.Delivered {
			t.Fatalf("message %d: %+v, %v", i, outcome, err)
		}
		lines = append(lines, from.name+": "+numbered(i))
	}
	if len(wandered) > 0 {
		t.Errorf("the line has %d hops, but message %s", n-1, strings.Join(wandered, ", "))
	}
	from.do("send", to.name, "last", "--wait") // any late copy of an earlier message would come before this one
	to.expectInbox(append(lines, from.name+": last")...)

	// Once the line has settled, nothing may turn back.
	for _, m := range members {
		eventually(t, m.name+" to settle", func() bool { s, err := m.api.Status(t.Context()); return err == nil && s.Settled })
	}
	to.do("inbox", "--ack")
	for i := range 14 {
		from.do("send", to.name, numbered(i), "--wait")
	}
	page, err := to.api.Inbox(t.Context(), "", 0)
	if err != nil || len(page.Messages) != 14 {
		t.Fatalf("read %d of 14: %v", len(page.Messages), err)
	}
	for _, m := range page.Messages {
		if m.Hops != n-1 {
			t.Errorf("%s took %d hops on a settled line of %d", m.ID, m.Hops, n-1)
		}
	}

	want := ""
	for i, m := range members[1:] {
		want += fmt.Sprintf("%d  %s\n", i+1, m.name)
	}
	if got := from.do("trace", to.name); !strings.HasPrefix(got, want) {
		t.Errorf("the trace is:\n%s", got)
	}
}
