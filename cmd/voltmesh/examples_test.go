package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

// example prepares a program to run beside a node.
func (m *member) example(program string, args ...string) (*exec.Cmd, *lockedBuffer) {
	address, _, err := folder.Access(m.dir)
	check(m.t, err)
	cmd, out := exec.CommandContext(m.t.Context(), program, args...), new(lockedBuffer)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), "VOLTMESH_DIR="+m.dir, "VOLTMESH_API="+address), out, &m.log
	return cmd, out
}

func (m *member) expectExample(want, program string, args ...string) {
	m.t.Helper()
	cmd, out := m.example(program, args...)
	if err := cmd.Run(); err != nil || !strings.Contains(out.String(), want) {
		m.t.Fatalf("%s printed %q, %v; want %q", program, out, err, want)
	}
}

func TestCurlExamples(t *testing.T) {
	t.Parallel()
	need(t, "curl")
	need(t, "jq")
	members := line(t, 2)
	from, to := members[0], members[1]
	for range 2 {
		from.expectExample(`"state":"delivered"`, "../../examples/curl/send.sh", "order-41", to.name, "@need \"insulin\"\n& ice")
	}
	if slip, _ := from.example("../../examples/curl/send.sh", "order-42", to.name+"#2", "for another"); slip.Run() == nil {
		t.Error("a bad name was cut short")
	}
	to.expectInbox("node-0: @need \"insulin\"", "  | & ice")
	to.expectExample(`{"from":"node-0","text":"@need \"insulin\"\n& ice"}`, "../../examples/curl/read.sh")
	to.expectInbox()
	from.do("send", to.name, "caf\xe9", "--wait")
	to.expectExample(`"body":"Y2Fm6Q=="`, "../../examples/curl/read.sh")
}

func TestGoExamples(t *testing.T) {
	long.Test(t)
	t.Parallel()
	programs := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", programs, "../../examples/go/...").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	members := line(t, 2)
	from, to, send := members[0], members[1], filepath.Join(programs, "send")
	reader, read := to.example(filepath.Join(programs, "read"), to.dir)
	check(t, reader.Start())
	t.Cleanup(func() { reader.Wait() })

	from.kill()
	sender, _ := from.example(send, from.dir, "order-41", to.name, "insulin")
	check(t, sender.Start())
	eventually(t, "the sender to miss its node", func() bool { return strings.Contains(from.log.String(), "trying again") })
	from.start()
	check(t, sender.Wait())
	from.expectExample("delivered", send, from.dir, "order-41", to.name, "insulin")
	from.expectExample("delivered", send, from.dir, "order-42", to.name, "ice")
	eventually(t, "the reader to print and free each message once", func() bool {
		return read.String() == "node-0: \"insulin\"\nnode-0: \"ice\"\n" && to.status().Mail.Unread == 0
	})
}

// The steps are those of docs/api.md. With no proxy and an empty cache, no other module can have been used.
func TestAnotherModuleBuildsOnTheClientAlone(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	clone, err := filepath.Abs("../..")
	check(t, err)
	check(t, os.CopyFS(dir, os.DirFS("../../examples/go/send")))
	for _, args := range [][]string{
		{"mod", "init", "clinic.example/orders"},
		{"mod", "edit", "-replace", "harborline.example/voltmesh=" + clone},
		{"mod", "tidy"},
		{"vet", "."},
	} {
		cmd := exec.Command("go", args...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOPROXY=off", "GOFLAGS=", "GOMODCACHE="+t.TempDir())
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("go %s: %v\n%s", args, err, out)
		}
	}
}
