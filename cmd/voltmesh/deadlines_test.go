package main

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
)

// BenchmarkDeadlinesThatFallTogether reports how long after their deadline the last of 50,000 failures is read. In the
// simulator, which tests that promise, work takes no time.
func BenchmarkDeadlinesThatFallTogether(b *testing.B) {
	const count = 50_000
	home, cursor := line(b, 3)[1], ""
	for b.Loop() {
		due := time.Now().Add(30 * time.Second)
		var offered atomic.Int32
		var senders sync.WaitGroup
		for i := range 50 {
			senders.Go(func() {
				for offered.Add(1) <= count {
					left := max(time.Until(due), time.Second) // a machine that is too busy for them all reports more lateness
					_, err := home.api.Send(b.Context(), fmt.Sprint("off-", i), nil, client.SendOptions{Deadline: left})
					if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.RetryAfter > 0 {
						offered.Add(-1)
						time.Sleep(10 * time.Millisecond)
					} else if err != nil {
						b.Error(err)
						return
					}
				}
			})
		}
		senders.Wait()
		for read := 0; read < count && !b.Failed(); {
			page, err := home.api.Outcomes(b.Context(), cursor, time.Minute)
			check(b, err)
			read, cursor = read+len(page.Outcomes), page.Cursor
		}
		b.ReportMetric(time.Since(due).Seconds(), "s-late")
	}
}
