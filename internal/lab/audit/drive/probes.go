package drive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
)

const largest = 64 << 10

func (h *hand) tryCommands() {
	h.probe("a name is given once", 1, h.exit("authority", "network", "enroll", h.line("impostor", "init", "A")))
	h.probe("a second node on a folder is refused", 1, h.exit("a", "run"))
	for _, file := range []string{"node.key", "api.token", "data"} {
		info, err := os.Stat(filepath.Join(h.dir, "a", file))
		h.probe("only the owner can read "+file, true, err == nil && info.Mode().Perm()&0o077 == 0)
	}
	h.probe("send --wait, to a name in other letter case and with spaces", 0, h.exit("a", "send", " C ", "red\x1b[31m", "--wait"))
	h.probe("send --wait to nobody", 1, h.exit("a", "send", "nobody", "hello", "--wait", "--deadline", "1s"))
	id := h.line("a", "send", "c", "once", "--key", "k")
	h.probe("send --key, repeated", id, h.line("a", "send", "c", "once", "--key", "k"))
	h.probe("sent --wait", 0, h.exit("a", "sent", id, "--wait"))
	_, status := h.command("a", secret, "send", "c", "--wait")
	h.probe("send from standard input", 0, status)
	text, _ := h.command("c", "", "inbox")
	h.probe("inbox shows text, with control characters escaped", true, strings.Contains(text, secret) && !strings.Contains(text, "\x1b"))
	text, _ = h.command("c", "", "inbox", "--json", "--ack")
	var bodies []string
	for line := range strings.Lines(text) {
		var m struct{ Body []byte }
		_ = json.Unmarshal([]byte(line), &m) // an empty body fails the probe
		bodies = append(bodies, string(m.Body))
	}
	h.probe("inbox --json", []string{"red\x1b[31m", "once", secret}, bodies)
	text, _ = h.command("c", "", "inbox", "--json")
	h.probe("inbox --ack frees the messages", "", text)
	text, status = h.command("a", "", "status", "--json")
	h.probe("status --json", true, status == 0 && json.Valid([]byte(text)))
	h.probe("status", 0, h.exit("a", "status"))
	h.probe("trace", 0, h.exit("a", "trace", "c"))
}

func (h *hand) tryRefusals() {
	a := h.apis["a"]
	refused := func(from *api, want int, method, path, key string, size int) {
		got := from.call(h.ctx, method, path, key, make([]byte, size))
		h.probe(fmt.Sprint(method, " ", path, " is refused, and names a cause"), fmt.Sprint(want, true), fmt.Sprint(got.status, got.Error != ""))
	}
	stranger := &api{a.address, "not-the-token-of-this-node", a.client}
	for _, path := range []string{"/v1/inbox", "/v1/outcomes", "/v1/outbox", "/v1/status", "/v1/sent/x", "/v1/conversations", "/v1/card", "/v1/split/c"} {
		refused(stranger, 401, "GET", path, "", 0)
	}
	for _, path := range []string{"/v1/send/c", "/v1/sent/x/cancel", "/v1/conversations/c", "/v1/friends"} {
		refused(stranger, 401, "POST", path, "", 1)
	}
	refused(a, 409, "POST", "/v1/conversations/c", "", 1)
	h.probe("/metrics and /healthz without the token", "401 200", fmt.Sprint(stranger.get(h.ctx, "/metrics").status, stranger.get(h.ctx, "/healthz").status))
	for _, path := range []string{"c?deadline=999ms", "c?deadline=169h", "c?deadline=soon", "c?dead=1s", "no_name"} {
		refused(a, 400, "POST", "/v1/send/"+path, "", 1)
	}
	refused(a, 400, "POST", "/v1/send/c", "k", 1)
	refused(a, 400, "POST", "/v1/send/c", strings.Repeat("k", 256), 1)
	refused(a, 413, "POST", "/v1/send/c", "", largest+1)
	refused(a, 400, "GET", "/v1/inbox?after=nonsense", "", 0)
	refused(a, 404, "GET", "/v1/nothing", "", 0)
	refused(a, 405, "GET", "/v1/send/c", "", 0)
}

// deliver sends a body from a to c, and waits for its outcome.
func (h *hand) deliver(key string, body []byte) (id, state string) {
	id = h.apis["a"].call(h.ctx, http.MethodPost, "/v1/send/c", key, body).ID
	return id, h.apis["a"].get(h.ctx, "/v1/sent/"+id+"?wait=30s").word()
}

// unread lists the sizes of c's messages after a cursor, up to a page of them.
func (h *hand) unread(after string) (sizes []int, cursor string) {
	got := h.apis["c"].page(h.ctx, "inbox", after, 0)
	for _, m := range got.Messages {
		sizes = append(sizes, len(m.Body))
	}
	return sizes, got.Cursor
}

func (h *hand) tryCalls() {
	h.probe("/metrics", 200, h.apis["a"].get(h.ctx, "/metrics").status)
	for _, size := range []int{0, largest} {
		_, state := h.deliver("", make([]byte, size))
		h.probe(fmt.Sprint("a body of ", size, " bytes"), "delivered", state)
	}
	ids := make([]string, 30)
	var race sync.WaitGroup
	for i := range ids {
		race.Go(func() { ids[i], _ = h.deliver("race", []byte("x")) })
	}
	race.Wait()
	h.probe("30 offers at once under one key get one id", 1, len(slices.Compact(ids)))
	sizes, _ := h.unread("")
	h.probe("the inbox, oldest first", []int{0, largest, 1}, sizes)
}

// tryDamage kills c, and zeroes the second half of each of its data files.
func (h *hand) tryDamage() error {
	before, cursor := h.unread("")
	_ = h.processes["c"].stop(os.Kill) // says that it was killed
	delete(h.processes, "c")
	paths, err := files(filepath.Join(h.dir, "c"))
	if err != nil {
		return err
	}
	for _, file := range paths {
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		used := len(bytes.TrimRight(data, "\x00"))
		clear(data[used/2:])
		if err := os.WriteFile(file, data, 0o600); err != nil {
			return err
		}
	}
	if err := h.run("c"); err != nil {
		return err
	}
	h.awaitServing("c")
	after, _ := h.unread("")
	h.probe("a damaged disk keeps unread mail and acknowledgements", before, after)
	_, state := h.deliver("", []byte("later"))
	after, _ = h.unread(cursor)
	h.probe("a saved cursor gives just the new mail after that", "delivered [5]", fmt.Sprint(state, " ", after))
	return nil
}
