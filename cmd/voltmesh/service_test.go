package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
)

func TestVersionAndCompletion(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a := enroll(authority, "a")
	befriend(a, enroll(authority, "shelter"))
	befriend(a, enroll(authority, "clinic"))
	if got := strings.Fields(a.do("--version")); len(got) != 5 || got[0] != "voltmesh" || got[2] != releaseNumber || !strings.HasPrefix(got[3], "(go1.") {
		t.Errorf("--version printed %q", got)
	}
	for words, want := range map[string]string{"send s": "shelter :4", "friend remove ": "shelter clinic :4", "send clinic ": ":4", "init ": ":4", "restore ": ":0"} {
		got := a.do(append([]string{"__completeNoDesc"}, strings.Split(words, " ")...)...)
		if got = strings.ReplaceAll(got, "\n", " "); got != want {
			t.Errorf("%q is completed with %q", words, got)
		}
	}
}

// The wait is longer than a round of heartbeats.
func TestIdleNodeIsSilentAndStopsCleanly(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	a.do("send", b.name, "hello", "--wait")
	var commits uint64
	eventually(t, "the last commit", func() bool {
		time.Sleep(3 * time.Second)
		before := commits
		commits = b.status().Store.Commits
		return commits == before
	})
	written := func() (latest time.Time) {
		check(t, filepath.Walk(b.dir, func(_ string, info os.FileInfo, err error) error {
			if err == nil && info.Name() == "cache" { // what the last message taught the node is saved a minute later
				return filepath.SkipDir
			}
			if err == nil && !info.IsDir() && info.ModTime().After(latest) {
				latest = info.ModTime()
			}
			return err
		}))
		return latest
	}
	log, at := b.log.String(), written()
	if time.Sleep(9 * time.Second); b.log.String() != log || written() != at {
		t.Errorf("the store was written %v later, and the log grew by %q", written().Sub(at), strings.TrimPrefix(b.log.String(), log))
	}

	page, err := b.api.Inbox(t.Context(), "", 0)
	check(t, err)
	go b.api.Inbox(t.Context(), page.Cursor, time.Minute) // a reader who waits must not hold up the stop
	if err := b.end(syscall.SIGTERM); err != nil || !strings.HasSuffix(b.log.String(), " stopped\n") {
		t.Errorf("SIGTERM gave %v", err)
	}
	b.start()
	if b.expectInbox("node-0: hello"); b.status().Store.Damage != "" {
		t.Error("the stop damaged the store")
	}
}
