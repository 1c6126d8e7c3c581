package main

import (
	"os/exec"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
)

func TestAMessageOutlivesAProgramThatReadsItAndDies(t *testing.T) {
	knownissue.Expect(t, "A program that dies behind a pipe loses the message that it has read")
	m := line(t, 1)[0]
	m.do("send", m.name, "insulin", "--wait")
	exec.Command("sh", "-c", `"$0" inbox --ack --dir "$1" | { read -r message; exit 1; }`, binary, m.dir).Run()
	m.expectInbox("node-0: insulin")
}
