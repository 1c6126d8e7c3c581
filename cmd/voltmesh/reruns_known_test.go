package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/knownissue"
)

// interrupt runs a command until something holds.
func (m *member) interrupt(args []string, what string, holds func() bool) {
	command := exec.Command(binary, append(args, "--dir", m.dir)...)
	check(m.t, command.Start())
	eventually(m.t, what, holds)
	check(m.t, command.Process.Kill())
	command.Wait()
}

func TestAListThatWasInterruptedBeforeItsAnswerSwallowsNoLaterOne(t *testing.T) {
	knownissue.Expect(t, "A list that was interrupted at once can swallow the same alert later")
	members := line(t, 2)
	clinic, home := members[0], members[1]
	clinic.do("send", home.name, "hello", "--wait")
	args := []string{"send", "--to-list", writeList(t, home.name), "evacuate", "--deadline", "10s", "--wait"}
	check(t, home.process.Process.Signal(syscall.SIGSTOP))
	start := time.Now()
	clinic.interrupt(args, "the call to be made", func() bool { return time.Since(start) > time.Second })
	check(t, home.process.Process.Signal(syscall.SIGCONT))
	home.awaitUnread(2)
	time.Sleep(10 * time.Second) // its deadline
	clinic.kill()                // in place of the 30 s for which a new alert is kept in any case
	clinic.start()
	for i := range 16 {
		eventually(t, "a bulletin to be taken", func() bool {
			_, err := clinic.api.StartAlert(t.Context(), clinic.name, fmt.Append(nil, i), client.SendOptions{})
			return err == nil
		})
	}
	if out, _, err := clinic.try("", args...); err == nil && home.status().Mail.Unread < 3 {
		t.Errorf("nobody got it, and it printed %q", out)
	}
}

func TestAListWhoseAlertIsLostGoesOnAndReachesNobodyTwice(t *testing.T) {
	knownissue.Expect(t, "A list whose alert was lost is said to have ended")
	members := line(t, 3)
	clinic, hub, home := members[0], members[1], members[2]
	args := []string{"send", "--to-list", writeList(t, home.name+"\ndark"), "take one tablet"}
	clinic.interrupt(append(args, "--wait"), "it to arrive", func() bool { return home.status().Mail.Unread == 1 })
	for _, m := range []*member{clinic, hub} { // a friend with no room for the alert does as well
		m.kill()
		check(t, os.RemoveAll(filepath.Join(m.dir, folder.DataDir)))
	}
	clinic.start()
	hub.start()
	eventually(t, "the catch-up", func() bool { return clinic.status().Mail.CaughtUp })
	if _, remarks, _ := clinic.try("", args...); strings.Contains(remarks, "repeat this command") {
		t.Errorf("an alert with a day to go gets %q", remarks)
		clinic.do(args...)
	}
	clinic.do("send", home.name, "last", "--wait")
	home.expectInbox("node-0: take one tablet", "node-0: last")
}
