package main

import (
	"os/exec"
	"testing"
)

func TestLimitPipeFreesTheOneMessageThatWasReadHoweverItsReaderEnds(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	for _, text := range []string{"first", "second", "third"} {
		m.do("send", m.name, text, "--wait")
	}
	left := []string{"node-0: first", "node-0: second", "node-0: third"}
	for _, end := range []string{"exit 0", "kill -9 $$"} {
		read, _ := exec.Command("sh", "-c", `"$0" inbox --ack --dir "$1" | sh -c "$2"`, binary, m.dir, `read -r message; echo "$message"; `+end).Output()
		if string(read) != left[0]+"\n" {
			t.Errorf("the program read %q", read)
		}
		left = left[1:]
		m.expectInbox(left...)
	}
}
