package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyWhatAHandlerTookIsAcknowledged(t *testing.T) {
	t.Parallel()
	members := line(t, 2)
	a, b := members[0], members[1]
	var lines []string
	for i := range 6 {
		a.do("send", b.name, fmt.Sprint("m", i), "--wait")
		lines = append(lines, fmt.Sprint("node-0: m", i))
	}

	// A reader that buffers takes one message, and dies before it asks for the next.
	pipeR, pipeW, err := os.Pipe()
	check(t, err)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	check(t, err)
	for i, ends := range [][2]*os.File{{pipeR, pipeW}, {os.NewFile(uintptr(pair[0]), "r"), os.NewFile(uintptr(pair[1]), "w")}} {
		inbox := exec.CommandContext(t.Context(), binary, "inbox", "--ack", "--dir", b.dir)
		inbox.Stdout = ends[1]
		check(t, inbox.Start())
		ends[1].Close()
		time.Sleep(300 * time.Millisecond)
		b.expectInbox(lines[i:]...)
		got, err := bufio.NewReader(ends[0]).ReadString('\n')
		time.Sleep(300 * time.Millisecond)
		ends[0].Close()
		if exit := inbox.Wait(); got != lines[i]+"\n" || err != nil || exit == nil {
			t.Errorf("read %q, %v; the command ended with %v", got, err, exit)
		}
		b.expectInbox(lines[i+1:]...)
	}

	b.refuses("--exec is empty", "inbox", "--exec", "")
	out, stderr, err := b.try("", "inbox", "--exec", `body=$(cat); echo "$VOLTMESH_FROM $body"; test $body != m4`)
	if out != "node-0 m2\nnode-0 m3\nnode-0 m4" || err == nil || !strings.Contains(stderr, "stays in the inbox") {
		t.Errorf("got %q, %q, %v", out, stderr, err)
	}
	b.expectInbox(lines[4:]...)
	if out := b.do("inbox", "--json", "--exec", `grep -cF "$VOLTMESH_ID"`); out != "1\n1" {
		t.Errorf("got %q", out)
	}
	b.expectInbox()
}
