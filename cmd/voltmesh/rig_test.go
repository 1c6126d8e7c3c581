package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/lab/port"
)

// patience is the 30 s within which delivery must resume, and time for a busy machine to start processes.
const patience = 40 * time.Second

var binary string

func TestMain(m *testing.M) {
	flag.StringVar(&binary, "program", "", "run this build of voltmesh, and not a new one")
	flag.Parse()
	os.Setenv(inMemoryVariable, "1") // as /tmp may be
	if binary != "" {
		m.Run()
		return
	}
	dir, err := os.MkdirTemp("", "voltmesh-test-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(dir)
	binary = filepath.Join(dir, "voltmesh")
	build := exec.Command("go", "build", "-o", binary, ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v\n%s", err, out))
	}
	m.Run()
}

func freeAddress() string { return port.ForTest().String() }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(min(time.Since(start)/8+time.Millisecond, 20*time.Millisecond)) {
		if time.Since(start) > patience {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// A place is a folder that commands are run on.
type place struct {
	t   testing.TB
	dir string
}

func (p place) try(stdin string, args ...string) (stdout, stderr string, err error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	var out, errs strings.Builder
	cmd := exec.CommandContext(ctx, binary, append([]string{"--dir", p.dir}, args...)...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(stdin), &out, &errs
	err = cmd.Run()
	return strings.TrimSuffix(out.String(), "\n"), errs.String(), err
}

func (p place) do(args ...string) string {
	p.t.Helper()
	stdout, stderr, err := p.try("", args...)
	if err != nil {
		p.t.Fatalf("voltmesh %.100q in %s: %v: %s", args, filepath.Base(p.dir), err, stderr)
	}
	return stdout
}

func (p place) refuses(words string, args ...string) {
	p.t.Helper()
	if _, stderr, err := p.try("", args...); err == nil || !strings.Contains(stderr, words) {
		p.t.Errorf("voltmesh %.100q: got %v, %q; want a failure that says %q", args, err, stderr, words)
	}
}

func newAuthority(t testing.TB) place {
	authority := place{t, filepath.Join(t.TempDir(), "authority")}
	authority.do("network", "create", "harborline")
	return authority
}

type lockedBuffer struct {
	sync.Mutex
	b bytes.Buffer
}

func (l *lockedBuffer) Write(p []byte) (int, error) { l.Lock(); defer l.Unlock(); return l.b.Write(p) }
func (l *lockedBuffer) String() string              { l.Lock(); defer l.Unlock(); return l.b.String() }

// A member is a node that was set up with the commands in the guide.
type member struct {
	place
	name, listen string
	api          *client.Client
	process      *exec.Cmd
	log          lockedBuffer
}

func enroll(authority place, name string, flags ...string) *member {
	t := authority.t
	m := &member{place: place{t, filepath.Join(t.TempDir(), name)}, name: name, listen: freeAddress()}
	request := m.do("init", name, "--listen", m.listen, "--api", freeAddress())
	m.do("join", authority.do(append([]string{"network", "enroll", request}, flags...)...))
	var err error
	m.api, err = client.Open(m.dir)
	check(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			status, _, _ := m.try("", "status")
			t.Logf("%s:\n%s%s", name, m.log.String(), status)
		}
		m.kill()
	})
	return m
}

func befriend(a, b *member) {
	a.do("friend", "add", b.do("friend", "card", "--address", b.listen))
	b.do("friend", "add", a.do("friend", "card", "--address", a.listen))
}

// line starts n nodes, each a friend of the next.
func line(t testing.TB, n int) (members []*member) {
	authority := newAuthority(t)
	for i := range n {
		if members = append(members, enroll(authority, fmt.Sprint("node-", i))); i > 0 {
			befriend(members[i-1], members[i])
		}
	}
	for _, m := range members {
		m.start()
	}
	return members
}

// start runs the node, behind the given command if there is one.
func (m *member) start(wrapper ...string) {
	m.t.Helper()
	args := append(wrapper, binary, "run", "--dir", m.dir)
	m.process = exec.Command(args[0], args[1:]...)
	m.process.Stderr = &m.log
	check(m.t, m.process.Start())
	eventually(m.t, m.name+" to start", func() bool { return m.api.Health(m.t.Context()) == nil })
}

func (m *member) end(signal os.Signal) (err error) {
	if m.process != nil {
		m.process.Process.Signal(signal)
		err, m.process = m.process.Wait(), nil
	}
	return err
}

func (m *member) kill() { m.end(syscall.SIGKILL) }

func (m *member) status() client.Status {
	m.t.Helper()
	status, err := m.api.Status(m.t.Context())
	check(m.t, err)
	return status
}

func (m *member) awaitLink(to *member) {
	m.t.Helper()
	eventually(m.t, "the link from "+m.name+" to "+to.name, func() bool {
		return slices.ContainsFunc(m.status().Friends, func(f client.FriendStatus) bool { return f.Name == to.name && f.Up })
	})
}

func (m *member) edit(file, old, new string) {
	m.t.Helper()
	path := filepath.Join(m.dir, file)
	content, err := os.ReadFile(path)
	check(m.t, err)
	if !bytes.Contains(content, []byte(old)) {
		m.t.Fatalf("%s does not hold %q", path, old)
	}
	check(m.t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(old), []byte(new)), 0o600))
}

// leastAge is shown for mail from before a lost disk or a crash that no friend has timed yet, however young it is.
var leastAge = regexp.MustCompile(`(?m)^\[at least [^],]* ago\] `)

func (m *member) expectInbox(lines ...string) {
	m.t.Helper()
	if got, want := leastAge.ReplaceAllString(m.do("inbox"), ""), strings.Join(lines, "\n"); got != want {
		m.t.Errorf("the inbox of %s holds:\n%.2000s\nwant:\n%.2000s", m.name, got, want)
	}
}
