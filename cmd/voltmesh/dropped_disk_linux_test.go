package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
)

// A disk that is mounted again has the same files under other inodes, as a copy has.
func TestAFriendIsRemovedAfterTheNodesDiskHasComeBack(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, relay, c := relayBetween(t)
	away := relay.dir + ".away"
	check(t, os.Rename(relay.dir, away))
	during := a.do("send", relay.name, "during")
	relay.awaitLog("relaying meanwhile")
	check(t, errors.Join(exec.Command("cp", "-a", away, relay.dir+".back").Run(), os.Rename(relay.dir+".back", relay.dir)))
	a.do("sent", during, "--wait")
	relay.do("friend", "remove", c.name)
	eventually(t, "the running node to drop the friend", func() bool {
		return !slices.ContainsFunc(relay.status().Friends, func(f client.FriendStatus) bool { return f.Name == c.name })
	})
}

// Every sync fails, and so does taking a write back, as once ext4 has lost its journal.
func TestARepeatIsNotAcceptedOnARecordThatWasNeverSynced(t *testing.T) {
	long.Test(t)
	t.Parallel()
	need(t, "strace")
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	if len(scope) > 0 && scope[0] != '0' && os.Geteuid() != 0 && os.Getenv("VOLTMESH_TEST_ALL") == "" {
		t.Skip("only root may trace a running process here")
	}
	node := line(t, 1)[0]
	node.do("send", node.name, "before", "--wait")
	tracer := exec.CommandContext(t.Context(), "strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(node.process.Process.Pid),
		"-e", "trace=fsync,fdatasync,/^ftruncate", "-e", "inject=fsync,fdatasync:error=EIO", "-e", "inject=/^ftruncate:error=EROFS")
	var said lockedBuffer
	tracer.Stderr = &said
	check(t, tracer.Start())
	t.Cleanup(func() { tracer.Wait() })
	eventually(t, "the disk to fail", func() bool { return strings.Contains(said.String(), "attached") })
	var last error
	for range 10 {
		if _, last = node.api.Send(t.Context(), "clinic", []byte("need insulin"), client.SendOptions{IdempotencyKey: "once"}); last == nil {
			t.Fatal("the message was accepted, though no sync has worked since it was first offered")
		}
		if refusal, ok := errors.AsType[*client.Error](last); ok && refusal.Code != "result_unknown" {
			t.Errorf("a message that may be on the disk is refused: %v", last)
		}
		time.Sleep(time.Second)
	}
	if !strings.Contains(last.Error(), mail.ErrInDoubt.Error()) {
		t.Errorf("a message that may be on the disk gets %v", last)
	}
	node.expectInbox("node-0: before")
}
