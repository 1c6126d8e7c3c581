package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/apps/forward"
)

func TestAnAcknowledgementWaitsForAPhoneButOnlyOnceForOneThatStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open streams
		var unsent atomic.Int32
		sub := &subscription{given: new(bookmarks)}
		sub.topics[1] = &topic{growth: func() <-chan struct{} { return nil }, read: func(string) ([]notification, string, error) {
			return make([]notification, min(1, unsent.Load())), "", nil
		}}
		defer open.add(sub, nil)()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go sub.flow(ctx, func(n forward.Notification) error {
			if n.Event == "" {
				time.Sleep(time.Second / 10)
				unsent.Add(-1)
			}
			return nil
		})
		for i, step := range []struct {
			pause time.Duration
			more  int32
			want  time.Duration
		}{{time.Second, 10, time.Second}, {time.Second, 100, 2 * time.Second}, {0, 1, 0}, {time.Minute, 5, time.Second / 2}} {
			time.Sleep(step.pause)
			unsent.Add(step.more)
			began := time.Now()
			if open.await(nil); time.Since(began) != step.want {
				t.Errorf("step %d waited %v", i, time.Since(began))
			}
		}
	})
}
