package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
)

// BenchmarkPeople has 200 people make the page's calls on one node, while a friend writes to them 20 times a second.
// Each marks her message as read, and one in four replies.
func BenchmarkPeople(b *testing.B) {
	const people, messages = 200, 600
	for b.Loop() {
		members := line(b, 2)
		home, shelter := members[0], members[1]
		ctx, cancel := context.WithCancel(b.Context())
		wifi := freeAddress()
		shelter.do("wifi", "on", "--address", wifi)
		took := make(chan time.Duration, messages)
		for i := range people {
			c := client.New(wifi, shelter.do("person", "add", fmt.Sprint("p", i)))
			check(b, c.KeepConversations(ctx, true))
			openPage(ctx, c, took)
		}
		home.do("send", shelter.name, "hello", "--wait")
		most := 0.0
		for i := range messages {
			go home.api.Send(ctx, fmt.Sprint("p", i%people, "@", shelter.name), time.Now().AppendFormat(nil, time.RFC3339Nano), client.SendOptions{})
			time.Sleep(50 * time.Millisecond)
			most = max(most, shelter.figure("RssAnon")/1024)
		}
		var waits []time.Duration
		for range messages {
			select {
			case wait := <-took:
				waits = append(waits, wait)
			case <-time.After(patience):
				b.Fatalf("only %d were shown", len(waits))
			}
		}
		cancel()
		slices.Sort(waits)
		b.ReportMetric(waits[messages/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(waits[messages*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(most, "private-MiB")
	}
}

func openPage(ctx context.Context, c *client.Client, took chan<- time.Duration) {
	go func() {
		time.Sleep(rand.N(2 * time.Second))
		for cursor := ""; ctx.Err() == nil; {
			page, _ := c.Bulletins(ctx, cursor, 2*time.Second)
			cursor = page.Cursor
			c.Me(ctx)
		}
	}()
	go func() {
		for cursor := ""; ctx.Err() == nil; {
			page, _ := c.Conversations(ctx, cursor, 25*time.Second)
			cursor = page.Cursor
			for _, e := range page.Entries {
				if at, err := time.Parse(time.RFC3339Nano, string(e.Body)); err == nil && e.Unread {
					took <- time.Since(at)
					if c.MarkRead(ctx, e.With, []string{e.ID}); rand.N(4) == 0 {
						c.Say(ctx, e.With, []byte("thanks"), client.SendOptions{})
					}
				}
			}
		}
	}()
}
