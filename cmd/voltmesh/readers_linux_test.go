package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestASecondReaderHandlesNothing(t *testing.T) {
	t.Parallel()
	m, begun := line(t, 1)[0], filepath.Join(t.TempDir(), "begun")
	m.do("send", m.name, "insulin")
	first := exec.Command(binary, "inbox", "--dir", m.dir, "--exec", `touch "$BEGUN"; while [ -e "$BEGUN" ]; do sleep 0.1; done`)
	first.Env = append(os.Environ(), "BEGUN="+begun)
	check(t, first.Start())
	eventually(t, "the handler", func() bool { _, err := os.Stat(begun); return err == nil })
	m.refuses("is reading this node's mail", "inbox", "--exec", "cat")
	m.refuses("is reading this node's mail", "inbox", "--ack")
	m.expectInbox("node-0: insulin")
	check(t, os.Remove(begun))
	check(t, first.Wait())
	if out := m.do("inbox", "--exec", "cat"); out != "" {
		t.Errorf("the next reader got %q", out)
	}
}

func TestAMessageJoinsNoTornLine(t *testing.T) {
	t.Parallel()
	m, path := line(t, 1)[0], filepath.Join(t.TempDir(), "mail")
	check(t, os.WriteFile(path, []byte("node-0: ins"), 0o600))
	for _, text := range []string{"insulin", "ice"} {
		m.do("send", m.name, text)
		check(t, exec.Command("sh", "-c", `"$0" inbox --ack --dir "$1" >>"$2"`, binary, m.dir, path).Run())
	}
	if text, err := os.ReadFile(path); string(text) != "node-0: ins\nnode-0: insulin\nnode-0: ice\n" {
		t.Errorf("the file has %q: %v", text, err)
	}
}
