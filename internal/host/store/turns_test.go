package store

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/identity"
)

func TestFriendsWritesTakeTurnsAndOneThatHangsStopsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hanging atomic.Int32
		mended, finished := make(chan struct{}), make(chan string, 10)
		s, err := open(newNode(t), identity.Certificate{}, Events{Finished: func(log string) { finished <- log }}, true, Confirmed{}, hooks{
			before: func(step, path string) error {
				if step == "sync" && strings.Contains(path, "/hung-") {
					hanging.Add(1)
					<-mended
				}
				return nil
			},
		})
		must(t, err)
		defer s.Close()
		defer close(mended)
		commit := func(log string) {
			s.Commit(log, disk.Write{Append: numbered(1, 10)})
			synctest.Wait()
		}
		for i := range 2 * friendsWriters {
			commit(fmt.Sprint("hung-", i))
		}
		commit("clinic")
		commit(disk.Own)
		if hanging.Load() != friendsWriters || len(finished) != 1 || <-finished != disk.Own {
			t.Fatal(hanging.Load(), "friends write at once, or the own log has waited")
		}
		if time.Sleep(time.Second); len(finished) != 1 || <-finished != "clinic" {
			t.Error("writes that hang have stopped another")
		}
	})
}
