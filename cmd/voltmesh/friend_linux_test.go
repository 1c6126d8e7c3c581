package main

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestFriendAddKeepsALinkedSettingsFile(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a := enroll(authority, "a")
	link, real := filepath.Join(a.dir, folder.SettingsFile), filepath.Join(t.TempDir(), "node.toml")
	check(t, os.Rename(link, real))
	check(t, os.Symlink(real, link))
	befriend(a, enroll(authority, "shelter"))
	text, _ := os.ReadFile(real)
	if to, err := os.Readlink(link); to != real || !strings.Contains(string(text), "shelter") {
		t.Errorf("the link leads to %q (%v), and the file holds:\n%s", to, err, text)
	}
}

// terminal returns the two ends of a new one.
func terminal(t *testing.T) (user, program *os.File) {
	user, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { user.Close() })
	check(t, unix.IoctlSetPointerInt(int(user.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(user.Fd()), unix.TIOCGPTN)
	check(t, err)
	program, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	check(t, err)
	return user, program
}

func TestGiveUpSaysItsCostAndAsksFirst(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	m := enroll(authority, "wiped")
	befriend(m, enroll(authority, "ruined"))
	check(t, os.Remove(filepath.Join(m.dir, folder.NeverRunFile)))
	m.start()
	eventually(t, "the wait", func() bool { return len(m.status().Mail.Closed.WaitingFor) > 0 })
	for _, answer := range []string{"", "y"} {
		user, program := terminal(t)
		cmd := exec.CommandContext(t.Context(), binary, "friend", "give-up", "ruined", "--dir", m.dir)
		cmd.Stdin, cmd.Stderr = program, program
		fmt.Fprintln(user, answer)
		err := cmd.Run()
		program.Close()
		shown, _ := io.ReadAll(user)
		cost, _, asked := strings.Cut(string(shown), "[y/N]")
		if !asked || !strings.Contains(cost, "lost for good") || !strings.Contains(cost, "stays a friend") || (err == nil) != (answer == "y") {
			t.Fatalf("the answer %q gave %v:\n%s", answer, err, shown)
		}
		if answer == "" && len(m.status().Mail.Closed.WaitingFor) == 0 {
			t.Fatal("no answer gave the friend up")
		}
	}
	eventually(t, "the node to open", func() bool { return m.status().Mail.CaughtUp })
	if !strings.Contains(m.do("friend", "list"), "ruined") {
		t.Error("the friendship is gone")
	}
}
