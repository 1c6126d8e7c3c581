package main

import (
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// twoHomes have one hub, and a letter from it each. So nothing in their stores tells them apart. All three are stopped.
func twoHomes(r release) (hub, home, other *member) {
	members := r.town(3, [2]int{0, 1}, [2]int{0, 2})
	for _, m := range members[1:] {
		accepted, err := members[0].api.Send(r.Context(), m.name, []byte("for "+m.name), client.SendOptions{})
		check(r, err)
		members[0].awaitOutcome(accepted.ID, client.Delivered, "")
	}
	for _, m := range members {
		check(r, m.end(syscall.SIGTERM))
	}
	return members[0], members[1], members[2]
}

// shell runs a command in the node's folder, with another's as $0.
func (m *member) shell(command string, other *member) {
	m.t.Helper()
	sh := exec.Command("sh", "-c", command, other.dir)
	sh.Dir = m.dir
	if out, err := sh.CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %s", err, out)
	}
}

// doubtsItsStore starts a node, and reports whether it asks for proof in place of opening.
func (m *member) doubtsItsStore() (doubts bool) {
	m.t.Helper()
	m.start()
	eventually(m.t, m.name+" to judge its store", func() bool {
		s := m.status().Mail
		doubts = s.Closed != nil && strings.Contains(s.Closed.Cause, folder.VouchedFile)
		return doubts || s.CaughtUp
	})
	return doubts
}

func TestAFirstStoreNeedsProofOfItsOwner(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := buildRelease(t, "e73af8b")
	var cases sync.WaitGroup // they only wait, so they need no turn among the parallel tests
	defer cases.Wait()
	play := func(name string, test func(t *testing.T, hub, home, other *member)) {
		cases.Go(func() {
			t.Run(name, func(t *testing.T) {
				hub, home, other := twoHomes(r.in(t))
				test(t, hub, home, other)
			})
		})
	}
	for name, mishap := range map[string]string{
		"moved":          `rm -r data && mv "$0"/data .`,
		"linked":         `rm -r data && ln -s "$0"/data .`,
		"copied":         `rm -r data && cp -r "$0"/data .`,
		"kept its times": `cp -p "$0"/data/store-1.db data/`,
		"written over":   `cat "$0"/data/store-1.db >data/store-1.db`,
		"left alone":     `:`,
		"under the key":  `rm -r data && mv "$0"/data . && touch data node.key`,
	} {
		play(name, func(t *testing.T, _, home, other *member) {
			home.shell(mishap, other)
			for boot := range 2 {
				if !home.doubtsItsStore() {
					t.Fatalf("it opens at boot %d", boot)
				}
				home.kill()
			}
		})
	}
	play("its own", func(t *testing.T, hub, home, other *member) {
		home.shell(`mv data saved && cp -r saved data`, other)
		home.doubtsItsStore()
		hub.start()
		home.awaitConversion()
		home.expectInbox(hub.name + ": for " + home.name)
	})
	play("vouched for", func(t *testing.T, hub, home, _ *member) {
		if home.shell("touch "+folder.VouchedFile, home); home.doubtsItsStore() {
			t.Fatal(home.status().Mail.Closed)
		}
		home.expectInbox(hub.name + ": for " + home.name)
	})
}
