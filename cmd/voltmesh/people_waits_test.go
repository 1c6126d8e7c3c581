package main

import (
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
)

func TestAPersonsWaitOutlastsAStart(t *testing.T) {
	long.Test(t)
	t.Parallel()
	nodes := line(t, 2)
	home, shelter := nodes[0], nodes[1]
	token := shelter.do("person", "add", "ana")
	eventually(t, "the copy", func() bool { return shelter.status().Mail.Covered })
	check(t, shelter.end(syscall.SIGTERM))
	home.kill()
	shelter.start()
	if page, err := shelter.withToken(token).Inbox(t.Context(), "", 20*time.Second); err != nil || page.Cursor == "" {
		t.Errorf("she got %v, %v", page.Messages, err)
	}
}
