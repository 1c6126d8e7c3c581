package drive

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	commandTimeout = 40 * time.Second
	serveWithin    = 30 * time.Second
)

// A hand sets up three nodes in a line, a-b-c, as the guide says, and tries what the documents say of them.
type hand struct {
	*record.Network
	ctx       context.Context
	program   string
	dir       string
	apis      map[string]*api
	processes map[string]*process
	ports     ports
	tap       *tap // on the link a-b
}

// ByHand records probes of the commands and of the API. Its files go in dir.
func ByHand(ctx context.Context, n *record.Network, programs Programs, dir string) error {
	h := &hand{Network: n, ctx: ctx, program: programs.Node, dir: dir, apis: map[string]*api{}, processes: map[string]*process{}}
	defer func() {
		for name, p := range h.processes {
			h.probe(name+" stops cleanly on Ctrl-C", nil, p.stop(os.Interrupt))
		}
		if h.tap != nil {
			h.tap.Close()
		}
		h.ports.release()
	}()
	if err := h.setUp(); err != nil {
		return err
	}
	h.tryCommands()
	h.tryRefusals()
	h.tryCalls()
	h.probe("no plain text crosses a link", "true 0", fmt.Sprint(h.tap.packets.Load() > 0, h.tap.secrets.Load()))
	h.tap.faulty.Store(false)
	if err := h.tryDamage(); err != nil {
		return err
	}
	if err := h.tryRestore(); err != nil {
		return err
	}
	h.tryCancel()
	h.tryPoorLinks()
	h.tryExec()
	if err := h.tryConversations(); err != nil {
		return err
	}
	if err := h.tryMistake(); err != nil {
		return err
	}
	h.tryFullInbox()
	if err := h.tryAlert(); err != nil {
		return err
	}
	h.probe("friend remove", 0, h.exit("b", "friend", "remove", "c"))
	h.probe("a removed friend is cut off", 1, h.exit("a", "send", "c", "hello", "--wait", "--deadline", "2s"))
	if err := h.tryNewKeys(); err != nil {
		return err
	}
	if err := h.tryGiveUp(); err != nil {
		return err
	}
	return ctx.Err()
}

func (h *hand) probe(what string, want, got any) {
	h.Probes = append(h.Probes, record.Probe{What: what, Want: fmt.Sprint(want), Got: fmt.Sprint(got)})
}

// command runs `voltmesh` on a node's folder, and returns its standard output and exit status.
func (h *hand) command(node, input string, args ...string) (string, int) {
	ctx, cancel := context.WithTimeout(h.ctx, commandTimeout)
	defer cancel()
	cmd := exec.CommandContext(ctx, h.program, append(args, "--dir", filepath.Join(h.dir, node))...)
	cmd.Stdin, cmd.Env = strings.NewReader(input), append(cmd.Environ(), "VOLTMESH_IN_MEMORY=1")
	output, _ := cmd.Output() // the status tells
	return string(output), cmd.ProcessState.ExitCode()
}

func (h *hand) exit(node string, args ...string) int {
	_, status := h.command(node, "", args...)
	return status
}

// line runs a command that should print one line.
func (h *hand) line(node string, args ...string) string {
	output, status := h.command(node, "", args...)
	h.probe(args[0]+" prints one line and exits 0", "1 0", fmt.Sprint(strings.Count(output, "\n"), status))
	return strings.TrimSpace(output)
}

func (h *hand) setUp() (err error) {
	listens := map[string]netip.AddrPort{}
	h.probe("network create", 0, h.exit("authority", "network", "create", "audit"))
	for _, name := range []string{"a", "b", "c"} {
		listen, address, err := h.ports.reserve()
		if err != nil {
			return err
		}
		listens[name] = netip.MustParseAddrPort(listen)
		request := h.line(name, "init", name, "--listen", listen, "--api", address)
		certificate := h.line("authority", "network", "enroll", request)
		h.probe("a request gets the same certificate again", certificate, h.line("authority", "network", "enroll", request))
		h.probe("join", 0, h.exit(name, "join", certificate))
		if h.apis[name], err = openAPI(filepath.Join(h.dir, name), address); err != nil {
			return err
		}
		if err := h.run(name); err != nil {
			return err
		}
	}
	if h.tap, err = newTap(listens["a"], listens["b"]); err != nil {
		return err
	}
	for _, ends := range [][2]string{{"a", "b"}, {"b", "a"}, {"b", "c"}, {"c", "b"}} {
		args := []string{"friend", "card"}
		if ends[0] == "a" || ends[1] == "a" {
			args = append(args, "--address", h.tap.LocalAddr().String())
		}
		card := h.line(ends[1], args...)
		_, status := h.command(ends[0], "My card:\r\n> "+card[:len(card)/2]+"\r\n> "+card[len(card)/2:]+"\r\n", "friend", "add")
		h.probe("a running node takes a card that was wrapped in a chat", 0, status)
	}
	for name := range h.apis {
		h.awaitServing(name)
	}
	return nil
}

func (h *hand) run(name string) error {
	p, err := start(filepath.Join(h.dir, name+".log"), h.program, "run", "--dir", filepath.Join(h.dir, name))
	if err == nil {
		h.processes[name] = p
		h.probe(name+"'s API comes up", 200, h.await(name, "/healthz"))
	}
	return err
}

func (h *hand) awaitServing(name string) {
	h.probe(name+" serves within 30 s", 200, h.await(name, "/v1/inbox"))
}

func (h *hand) await(name, path string) (status int) {
	for until := time.Now().Add(serveWithin); status != 200 && time.Now().Before(until) && sleep(h.ctx, retryAfter); {
		status = h.apis[name].get(h.ctx, path).status
	}
	return status
}
