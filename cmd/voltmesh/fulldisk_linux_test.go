package main

import (
	"errors"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// onFullDisk runs a command that cannot write a byte to any file.
var onFullDisk = []string{"sh", "-c", `ulimit -S -f 0 && exec "$0" "$@"`}

func TestFullDisk(t *testing.T) {
	long.Test(t)
	t.Parallel()
	// The only path is through the full node. The ends have another friend each, to hold their copies.
	members := mesh(t, "spare-0:node-0 node-0:node-1 node-1:node-2 node-2:spare-2", nil)
	a, relay, c := members["node-0"], members["node-1"], members["node-2"]
	a.do("send", relay.name, "before", "--wait")
	relay.kill()
	relay.start(onFullDisk...)

	eventually(t, "a refusal for the full disk", func() bool {
		_, err := relay.api.Send(t.Context(), a.name, []byte("refused"), client.SendOptions{})
		refusal, ok := errors.AsType[*client.Error](err)
		if !ok {
			t.Fatalf("a send on a full disk gave %v", err)
		}
		return refusal.StatusCode == http.StatusInsufficientStorage
	})
	a.do("send", c.name, "relayed", "--wait")
	during := a.do("send", relay.name, "during")

	var limit unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	check(t, unix.Prlimit(relay.process.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
	a.do("sent", during, "--wait")
	relay.do("send", a.name, "after", "--wait")
	a.expectInbox("node-1: after")
	relay.expectInbox("node-0: before", "node-0: during")
	c.expectInbox("node-0: relayed")
}

func TestSaveThatIsCutShortLeavesTheFolderWhole(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a, b, c := enroll(authority, "a"), enroll(authority, "b"), enroll(authority, "c")
	befriend(a, b)
	before := a.do("friend", "card") + a.do("friend", "list")
	args := append(onFullDisk[1:], binary, "friend", "add", c.do("friend", "card"), "--dir", a.dir)
	if out, err := exec.Command(onFullDisk[0], args...).CombinedOutput(); err == nil || !strings.Contains(string(out), "saving") {
		t.Errorf("got %v: %s", err, out)
	}
	if after := a.do("friend", "card") + a.do("friend", "list"); after != before {
		t.Errorf("the folder changed to:\n%s", after)
	}
}

func TestAListIsSentOnceFromAFullDisk(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	clinic, home := members[0], members[1]
	args := []string{"send", "--to-list", writeList(t, home.name+"\ndark"), "evacuate", "--dir", clinic.dir}
	command := exec.Command(onFullDisk[0], slices.Concat(onFullDisk[1:], []string{binary}, args, []string{"--wait"})...)
	check(t, command.Start())
	eventually(t, "it to arrive", func() bool { return home.status().Mail.Unread == 1 })
	check(t, command.Process.Kill())
	command.Wait()
	check(t, exec.Command(binary, args...).Run())
	clinic.do("send", home.name, "last", "--wait")
	home.expectInbox("node-0: evacuate", "node-0: last")
}
