package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/long"
)

// relayBetween returns three nodes, of which the outer two have another keeper each.
func relayBetween(t *testing.T) (a, relay, c *member) {
	members := mesh(t, "spare-0:node-0 node-0:node-1 node-1:node-2 node-2:spare-2", nil)
	a, relay, c = members["node-0"], members["node-1"], members["node-2"]
	a.do("send", relay.name, "before", "--wait")
	return a, relay, c
}

func (m *member) data(path ...string) string {
	return filepath.Join(m.dir, folder.DataDir, filepath.Join(path...))
}

func (m *member) awaitLog(words string) {
	m.t.Helper()
	eventually(m.t, m.name+" to log "+words, func() bool { return strings.Contains(m.log.String(), words) })
}

func (m *member) expectCleanStop() {
	m.t.Helper()
	if err := m.end(syscall.SIGTERM); err != nil {
		m.t.Errorf("SIGTERM gave %v", err)
	}
}

func TestANodeOutlivesItsWholeFolder(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, relay, c := relayBetween(t)
	away := relay.dir + ".away"
	check(t, os.Rename(relay.dir, away))
	during := a.do("send", relay.name, "during")
	relay.awaitLog("relaying meanwhile")
	a.do("send", c.name, "relayed", "--wait")
	check(t, os.Rename(away, relay.dir))
	a.do("sent", during, "--wait")
	relay.expectInbox("node-0: before", "node-0: during")
}

// A pipe that nobody writes to holds whoever opens it.
func TestANodeRelaysWhileAnyFileOfItsDataHangs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for _, name := range []string{"notices", folder.ConversationsFile} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, relay, c := relayBetween(t)
			relay.kill()
			check(t, unix.Mkfifo(relay.data(name), 0o600))
			relay.start()
			a.do("send", c.name, "relayed", "--wait")
			relay.expectCleanStop()
		})
	}
}

func TestANodeRelaysWhenAReadHangs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, relay, c := relayBetween(t)
	a.do("send", relay.name, "another", "--wait") // of these two, only one batch stays in memory
	relay.kill()
	relay.start()
	a.do("send", relay.name, "later", "--wait") // a write closes the file that was read last
	segments, _ := filepath.Glob(relay.data(store.DirName, "_own.*"))
	check(t, errors.Join(os.Remove(segments[0]), unix.Mkfifo(segments[0], 0o600)))
	go relay.api.Inbox(t.Context(), "", 0)
	relay.awaitLog("relaying meanwhile")
	a.do("send", c.name, "relayed", "--wait")
	relay.expectCleanStop()
}

// hangWrites lasts until its result is closed.
func (m *member) hangWrites(t *testing.T) *os.File {
	// A write ends by opening the mark, which waits for the holder of a lease to let go.
	lease, err := os.Open(filepath.Join(m.dir, store.MarkFile))
	check(t, err)
	t.Cleanup(func() { lease.Close() })
	eventually(t, "a lease", func() bool {
		_, err := unix.FcntlInt(lease.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		if err != nil && err != unix.EAGAIN {
			t.Skip("there are no leases here:", err)
		}
		return err == nil
	})
	return lease
}

func TestThePagesCallsEndWhileAWriteHangs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	node := line(t, 1)[0]
	check(t, node.api.KeepConversations(t.Context(), true))
	id := node.do("send", node.name, "before")
	lease := node.hangWrites(t)
	remove := func() error { return node.api.RemoveConversation(t.Context(), node.name) }
	if marked, removed := node.api.MarkRead(t.Context(), node.name, []string{id}), remove(); marked == nil || removed == nil || !node.warns("disk_failing") {
		t.Fatalf("they got %v and %v", marked, removed)
	}
	lease.Close()
	eventually(t, "the node to resume", func() bool { return remove() == nil })
}

func TestAnOfferDoesNotWaitForGoodOnAWriteThatHangs(t *testing.T) {
	long.Test(t)
	t.Parallel()
	node := line(t, 1)[0]
	node.do("send", node.name, "before", "--wait")
	lease := node.hangWrites(t)
	offer := func() error {
		_, err := node.api.Send(t.Context(), node.name, []byte("during"), client.SendOptions{IdempotencyKey: "once"})
		return err
	}
	for _, wantRefusal := range []bool{false, true} { // the result of the first is unknown
		err := offer()
		if _, refused := errors.AsType[*client.Error](err); err == nil || refused != wantRefusal || !node.warns("disk_failing") {
			t.Fatalf("an offer got %v", err)
		}
	}
	lease.Close()
	eventually(t, "the node to resume", func() bool { return offer() == nil })
}

func TestANodeRelaysWhenItsDataFolderCannotBeRead(t *testing.T) {
	long.Test(t)
	t.Parallel()
	a, relay, c := relayBetween(t)
	relay.kill()
	check(t, errors.Join(os.RemoveAll(relay.data()), os.Symlink(relay.data(), relay.data()))) // every look into it fails
	relay.start()
	a.do("send", c.name, "relayed", "--wait")
}

func TestANodeOutlivesErrorsOfItsSockets(t *testing.T) {
	t.Parallel()
	need(t, "strace")
	for call, fault := range map[string]string{"accept4": "error=ENOMEM:when=1", "recvmmsg": "error=ENOBUFS:when=1"} {
		members := line(t, 2)
		members[1].kill()
		members[1].start("strace", "-D", "-f", "-qq", "-o", os.DevNull, "-e", "trace="+call, "-e", "inject="+call+":"+fault)
		members[0].do("send", members[1].name, "hello", "--wait")
		if members[1].expectInbox("node-0: hello"); strings.Contains(members[1].log.String(), "starting again") {
			t.Errorf("an error of %s made the node start again", call)
		}
	}
}

func TestARemovalThatIsSavedIsNotRefused(t *testing.T) {
	t.Parallel()
	members := line(t, 3)
	hub := members[1]
	hub.edit(folder.SettingsFile, `name = "node-2"`, `name = "mistyped"`)
	check(t, hub.api.RemoveFriend(t.Context(), "node-0"))
	if friends := hub.status().Friends; len(friends) != 1 || friends[0].Name != "node-2" {
		t.Errorf("the friends are %v", friends)
	}
}
