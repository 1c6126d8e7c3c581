package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func TestTheCommandOfAStoppedInboxIsNotOvertaken(t *testing.T) {
	t.Parallel()
	m, work := line(t, 2)[0], t.TempDir()
	m.do("send", m.name, "first", "--wait")
	m.do("send", m.name, "second", "--wait")
	var said lockedBuffer
	inbox := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), binary, "inbox", "--dir", m.dir, "--exec",
			`if mkdir slow 2>/dev/null; then touch held; while [ -e held ]; do sleep 0.1; done; fi; echo "$(cat)" >>handled`)
		cmd.Dir, cmd.Stderr = work, &said
		check(t, cmd.Start())
		return cmd
	}
	handled := func() string { text, _ := os.ReadFile(filepath.Join(work, "handled")); return string(text) }
	stopped := inbox()
	eventually(t, "the command", func() bool { _, err := os.Stat(filepath.Join(work, "held")); return err == nil })
	check(t, stopped.Process.Kill())
	stopped.Process.Wait()
	next := inbox()
	eventually(t, "the next inbox", func() bool { return said.String() != "" || strings.Contains(handled(), "second") })
	check(t, os.Remove(filepath.Join(work, "held")))
	if check(t, next.Wait()); handled() != "first\nfirst\nsecond\n" {
		t.Errorf("handled in this order: %q", handled())
	}
}

func TestAHungDiskStopsNoForwardedBulletin(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := newRobbed(t, func(m *member) {
		check(t, syscall.Mkfifo(filepath.Join(m.dir, folder.Forward{Name: "new"}.CursorFile()), 0o600)) // whoever opens it waits for good
	})
	for _, text := range []string{"boil your water", "leave the shore"} {
		r.do("bulletin", text)
		r.received.awaits(t, text)
	}
}
