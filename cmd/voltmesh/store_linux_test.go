package main

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/long"
)

func TestAFileIsSyncedBeforeItsMailIsAcknowledged(t *testing.T) {
	t.Parallel()
	need(t, "strace")
	members := line(t, 2)
	a, b := members[0], members[1]
	for _, flag := range []string{"--ack", "--exec=cat"} {
		a.do("send", b.name, "need insulin", "--wait")
		dir := t.TempDir()
		out, err := os.Create(filepath.Join(dir, "mail"))
		check(t, err)
		defer out.Close()
		inbox := exec.Command("strace", "-fyo", dir+"/calls", "-e", "trace=write,fsync", binary, "inbox", flag, "--dir", b.dir)
		inbox.Stdout = out
		check(t, inbox.Run())
		calls, _ := os.ReadFile(dir + "/calls")
		before, _, acknowledged := strings.Cut(string(calls), "POST /v1/inbox/ack")
		_, between, _ := strings.Cut(before, "need insulin")
		if !acknowledged || !strings.Contains(between, "fsync(1<") || !strings.Contains(between, dir+">") {
			t.Errorf("%s:\n%s", flag, calls)
		}
		b.expectInbox()
	}
}

// A pipe in place of a file holds the start for as long as the test likes.
func TestANodeRelaysBeforeItsStoreIsRead(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := mesh(t, "spare-0:node-0 node-0:node-1 node-1:node-2 node-2:spare-2", nil)
	a, relay, c := members["node-0"], members["node-1"], members["node-2"]
	a.do("send", relay.name, "before", "--wait")
	relay.kill()
	mark := filepath.Join(relay.dir, store.MarkFile)
	check(t, os.Remove(mark))
	check(t, unix.Mkfifo(mark, 0o600))

	relay.start()
	if err := relay.end(syscall.SIGTERM); err != nil {
		t.Errorf("SIGTERM during the start gave %v", err)
	}
	relay.start()
	a.do("send", c.name, "relayed", "--wait")
	during := a.do("send", relay.name, "during")
	if _, err := relay.api.Inbox(t.Context(), "", 0); err == nil || !strings.Contains(err.Error(), "still reading its store") || !relay.warns("catching_up") {
		t.Errorf("the inbox gave %v", err)
	}

	pipe, err := os.OpenFile(mark, os.O_WRONLY, 0)
	check(t, err)
	check(t, os.Remove(mark))
	pipe.Close()
	a.do("sent", during, "--wait")
	relay.expectInbox("node-0: before", "node-0: during")
}

func TestAnOldDataFolderShowsNoAcknowledgedMail(t *testing.T) {
	t.Parallel()
	data := func(m *member) string { return filepath.Join(m.dir, folder.DataDir) }
	for name, c := range map[string]struct {
		away, back func(m *member, aside string) error
	}{
		"mounted late": {
			func(m *member, aside string) error { return os.Rename(data(m), aside) },
			func(m *member, aside string) error { os.RemoveAll(data(m)); return os.Rename(aside, data(m)) },
		},
		"copied over": {
			func(m *member, aside string) error { return exec.Command("cp", "-a", m.dir, aside).Run() },
			func(m *member, aside string) error { return exec.Command("cp", "-a", aside+"/.", m.dir).Run() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := line(t, 2)
			a, b, aside := members[0], members[1], filepath.Join(t.TempDir(), "aside")
			for range 20 { // so that this log is the longer one
				a.do("send", b.name, "earlier", "--wait")
			}
			b.kill()
			check(t, c.away(b, aside))
			b.start()
			b.do("inbox", "--exec", "true")
			a.kill()
			b.kill()
			check(t, c.back(b, aside))
			b.start()
			if closed := b.status().Mail.Closed; closed == nil || !closed.Behind {
				t.Fatalf("the node takes its disk for new: %+v", closed)
			}
			a.start()
			eventually(t, "it to catch up", func() bool { return b.status().Mail.CaughtUp })
			b.expectInbox()
		})
	}
}

func TestIdleConnectionsTakeNoFileFromTheNode(t *testing.T) {
	t.Parallel()
	members := mesh(t, "a:b", func(*member) []string { return []string{"sh", "-c", `ulimit -n 48 && exec "$0" "$@"`} })
	a, b := members["a"], members["b"]
	address, _, err := folder.Access(b.dir)
	check(t, err)
	for round := range 6 { // over a segment
		for range 30 {
			idle, err := net.Dial("tcp", address)
			check(t, err)
			defer idle.Close()
		}
		_, err := a.api.Send(t.Context(), b.name, bytes.Repeat([]byte("x"), 60_000), client.SendOptions{})
		check(t, err)
		eventually(t, fmt.Sprint("message ", round), func() bool { return b.do("inbox", "--exec", "echo taken") != "" })
		b.do("friend", "add", a.do("friend", "card"))
	}
	if s := b.status().Store; s.FailedCommits > 0 || strings.Contains(b.log.String(), "starting again") {
		t.Error(s)
	}
}

func TestAFriendsDamagedCopyDoesNotCloseTheNode(t *testing.T) {
	long.Test(t)
	t.Parallel()
	members := mesh(t, "home:clinic dark:clinic", nil)
	home, clinic := members["home"], members["clinic"]
	home.do("send", clinic.name, "unread", "--wait")
	members["dark"].kill()
	clinic.kill()
	copies, _ := filepath.Glob(filepath.Join(clinic.dir, folder.DataDir, store.DirName, "home.*"))
	content, err := os.ReadFile(copies[0])
	check(t, err)
	content[40] ^= 1
	check(t, os.WriteFile(copies[0], content, 0o600))
	clinic.start()
	if clinic.expectInbox("home: unread"); clinic.status().Store.Damage == "" {
		t.Error("the damage was not reported")
	}
}

func TestOneFreeDescriptorIsEnough(t *testing.T) {
	t.Parallel()
	members := mesh(t, "a:b", nil)
	a, b := members["a"], members["b"]
	b.api.Close()
	time.Sleep(100 * time.Millisecond) // for the node to close its end
	open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", b.process.Process.Pid))
	check(t, err)
	most := uint64(len(open) + 1)
	check(t, unix.Prlimit(b.process.Process.Pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: most, Max: most}, nil))
	for i := range 3 {
		b.status() // its connection stays, and must give way
		a.do("send", b.name, "need insulin", "--wait")
		if got := b.do("inbox", "--exec", "cat"); got != "need insulin" {
			t.Errorf("message %d is %q", i, got)
		}
	}
}
