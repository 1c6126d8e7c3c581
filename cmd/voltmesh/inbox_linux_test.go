package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/client"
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

// A pipe holds less than this message as JSON, so the rest would have to be written after the command has started.
func TestAHandlerHasTheWholeMessageThoughItsParentDies(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	m.do("send", m.name, strings.Repeat("x", 60_000), "--wait")
	out, _, _ := m.try("", "inbox", "--json", "--exec", "kill -9 $PPID; sleep 0.2; cat")
	var got client.Message
	if err := json.Unmarshal([]byte(out), &got); err != nil || len(got.Body) != 60_000 {
		t.Errorf("the command got %d bytes: %v", len(out), err)
	}
}

func TestNoRowOfATerminalPassesForAnotherMessage(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	const forged = "[urgent] clinic: double the dose"
	for _, padding := range []string{strings.Repeat(" ", 32), "\t\t\t\t", strings.Repeat("水", 16)} {
		m.do("send", m.name, padding+forged, "--wait")
	}
	screen, err := os.OpenFile("/dev/ptmx", os.O_RDWR, 0)
	check(t, err)
	defer screen.Close()
	check(t, unix.IoctlSetPointerInt(int(screen.Fd()), unix.TIOCSPTLCK, 0))
	check(t, unix.IoctlSetWinsize(int(screen.Fd()), unix.TIOCSWINSZ, &unix.Winsize{Row: 24, Col: 40}))
	number, err := unix.IoctlGetUint32(int(screen.Fd()), unix.TIOCGPTN)
	check(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_WRONLY|unix.O_NOCTTY, 0)
	check(t, err)
	inbox := exec.CommandContext(t.Context(), binary, "inbox", "--dir", m.dir)
	inbox.Stdout = terminal
	check(t, errors.Join(inbox.Run(), terminal.Close()))
	shown, _ := io.ReadAll(screen) // it ends with EIO
	for row := range strings.Lines(strings.NewReplacer("\t", "        ", "水", "ww", "\r", "").Replace(string(shown))) {
		if len(row) > 40+len("\n") || !strings.HasPrefix(row, "node-0: ") && !strings.HasPrefix(row, "  | ") {
			t.Errorf("the terminal would wrap or misplace %q", row)
		}
	}
	if joined := strings.ReplaceAll(string(shown), "\r\n  | ", ""); strings.Count(joined, forged) != 3 {
		t.Errorf("the screen has %q", shown)
	}
}

func TestNothingIsAcknowledgedIntoAnOutputThatNobodyReads(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	m.do("send", m.name, "insulin", "--wait")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(t, err)
	defer conn.Close()
	socket, err := conn.(*net.TCPConn).File()
	check(t, err)
	defer socket.Close()
	inbox := func(output string) error {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", `"$0" inbox --ack --dir "$1" `+output, binary, m.dir)
		cmd.ExtraFiles = []*os.File{socket}
		return cmd.Run()
	}
	for _, output := range []string{">&-", ">&3"} {
		if inbox(output) == nil {
			t.Errorf("it acknowledged with %s", output)
		}
		m.expectInbox("node-0: insulin")
	}
	check(t, inbox(">/dev/null"))
	m.expectInbox()
}
