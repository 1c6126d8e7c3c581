package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

var allNetworks = flag.Bool("networks", false, "run the slow tests between network namespaces too, and fail if there can be none")

// A host has its own network and its own hosts file. It has no way out but the cables that a test gives it, and it
// vanishes with the test's process.
type host struct {
	t     *testing.T
	pid   string
	names string   // its /etc/hosts
	env   []string // added to the environment of its commands
}

// unable skips a test that this machine cannot run, or fails it under -networks.
func unable(t *testing.T, format string, args ...any) {
	if *allNetworks {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}

func needTools(t *testing.T, tools ...string) {
	for _, tool := range tools {
		if _, err := exec.LookPath(tool); err != nil {
			unable(t, "this needs the tools that .ci/installs fetches: %v", err)
		}
	}
}

func newHost(t *testing.T) *host {
	needTools(t, "ip", "nft", "nsenter", "mount")
	holder := exec.Command("cat")
	holder.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	hold, err := holder.StdinPipe()
	check(t, err)
	if err := holder.Start(); err != nil {
		unable(t, "network namespaces need root: %v", err)
	}
	t.Cleanup(func() { hold.Close(); holder.Wait() })
	h := &host{t: t, pid: fmt.Sprint(holder.Process.Pid), names: filepath.Join(t.TempDir(), "hosts")}
	h.name()
	resolver := filepath.Join(t.TempDir(), "resolv.conf")
	check(t, os.WriteFile(resolver, []byte("nameserver 127.0.0.1\n"), 0o644))
	h.shell("ip link set lo up; echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad; mount --bind %s /etc/hosts; mount --bind %s /etc/resolv.conf", h.names, resolver)
	return h
}

func (h *host) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(h.t.Context(), "nsenter", append([]string{"--target", h.pid, "--net", "--mount"}, args...)...)
	cmd.Env = append(cmd.Environ(), h.env...)
	return cmd
}

func (h *host) shell(format string, args ...any) string {
	h.t.Helper()
	script := fmt.Sprintf(format, args...)
	out, err := h.command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		h.t.Fatalf("%s: %v: %s", script, err, out)
	}
	return strings.TrimSuffix(string(out), "\n")
}

func (h *host) name(lines ...string) {
	check(h.t, os.WriteFile(h.names, []byte(strings.Join(lines, "\n")+"\n"), 0o644))
}

// cable joins two hosts. The device has the same name at both ends.
func cable(device string, a *host, addressA string, b *host, addressB string) {
	a.shell("ip link add %s type veth peer name %[1]s netns %s", device, b.pid)
	a.shell("ip address add %s dev %s; ip link set %[2]s up", addressA, device)
	b.shell("ip address add %s dev %s; ip link set %[2]s up", addressB, device)
}

// count has the kernel count the UDP packets that leave the host and match, and returns a reader of their IP bytes.
func (h *host) count(table, match string) func() int {
	h.shell("nft 'table inet %s { chain out { type filter hook output priority 0; meta l4proto udp %s counter; }; }'", table, match)
	return func() (bytes int) {
		_, after, _ := strings.Cut(h.shell("nft list table inet %s", table), " bytes ")
		_, err := fmt.Sscan(after, &bytes)
		check(h.t, err)
		return bytes
	}
}

// A resident is a node on a host, with the default addresses.
type resident struct {
	*host
	node *member
}

// residents makes nodes a and b. Only a has the other's address.
func residents(hostA, hostB *host, address string, flags ...string) (a, b resident) {
	authority := newAuthority(hostA.t)
	a, b = resident{hostA, enroll(authority, "a")}, resident{hostB, enroll(authority, "b")}
	for _, r := range []resident{a, b} {
		r.node.edit(folder.SettingsFile, `listen = "`+r.node.listen, `listen = "`+folder.DefaultListen)
	}
	a.node.do(slices.Concat([]string{"friend", "add", b.node.do("friend", "card", "--address", address)}, flags)...)
	b.node.do("friend", "add", a.node.do("friend", "card"))
	b.start()
	a.start()
	return a, b
}

func (r resident) start() {
	r.node.process = r.command(binary, "run", "--dir", r.node.dir)
	r.node.process.Stderr = &r.node.log
	check(r.t, r.node.process.Start())
	eventually(r.t, r.node.name+" to start", func() bool { return r.command(binary, "status", "--dir", r.node.dir).Run() == nil })
}

func (r resident) do(words string) string {
	r.t.Helper()
	return r.shell("timeout %v %s --dir %s %s", patience.Seconds(), binary, r.node.dir, words)
}

func (r resident) status() (s client.Status) {
	check(r.t, json.Unmarshal([]byte(r.do("status --json")), &s))
	return s
}

// reaches sends a message, and checks that it is all that the other has to read and where the link ends.
func (r resident) reaches(to resident, address string) {
	r.t.Helper()
	r.do("send --wait " + to.node.name + " hello")
	if got := to.do("inbox --ack"); got != r.node.name+": hello" {
		r.t.Errorf("the inbox of %s holds %q", to.node.name, got)
	}
	if got := r.status().Friends[0].Address; !strings.HasPrefix(got, address) {
		r.t.Errorf("%s has its friend at %s, not %s", r.node.name, got, address)
	}
}
