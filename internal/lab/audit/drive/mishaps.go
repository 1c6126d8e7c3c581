package drive

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	lossyPercent = 30
	oneWayFor    = 8 * time.Second // so the link goes down
)

// tryPoorLinks sends numbered letters from a to c while the link a-b loses much, and while it carries one way only.
func (h *hand) tryPoorLinks() {
	for _, c := range []struct {
		what     string
		toA, toB int32
	}{{"a lossy link", lossyPercent, lossyPercent}, {"a cut of the way there", 0, 100}, {"a cut of the way back", 100, 0}} {
		_, cursor := h.unread("")
		h.tap.lose(c.toA, c.toB)
		var ids, states []string
		var sizes []int
		for size := 1; size <= 5; size++ {
			if got := h.apis["a"].call(h.ctx, http.MethodPost, "/v1/send/c", "", make([]byte, size)); got.status == http.StatusAccepted {
				ids, sizes = append(ids, got.ID), append(sizes, size)
			}
		}
		if c.toA != c.toB {
			sleep(h.ctx, oneWayFor)
			h.tap.lose(0, 0)
		}
		for _, id := range ids {
			states = append(states, h.apis["a"].get(h.ctx, "/v1/sent/"+id+"?wait=30s").word())
		}
		h.tap.lose(0, 0)
		h.probe("mail is delivered through "+c.what, []string{"delivered"}, slices.Compact(states))
		read, _ := h.unread(cursor)
		h.probe("it arrives once and in order through "+c.what, sizes, read)
	}
}

// tryExec hands c's mail to a program that fails at the second message, and then to one that does not.
func (h *hand) tryExec() {
	h.command("c", "", "inbox", "--json", "--ack")
	for _, text := range []string{"one", "two", "three"} {
		h.deliver("", []byte(text))
	}
	const failing = `text=$(cat); [ "$text" != two ] && echo "$VOLTMESH_FROM $text"`
	text, status := h.command("c", "", "inbox", "--exec", failing)
	h.probe("inbox --exec stops at a command that fails", "a one 1", fmt.Sprint(strings.TrimSpace(text), " ", status))
	h.probe("that message and the later ones stay", []string{"two", "three"}, h.bodies("c"))
	text, status = h.command("c", "", "inbox", "--exec", "cat")
	h.probe("inbox --exec gives each once, and frees it", "twothree 0 0", fmt.Sprint(text, " ", status, " ", len(h.bodies("c"))))
}

// tryConversations uses the page's calls at c, across a kill.
func (h *hand) tryConversations() error {
	c := h.apis["c"]
	h.probe("conversations are started", http.StatusOK, c.call(h.ctx, http.MethodPut, "/v1/conversations", "", nil).status)
	id, _ := h.deliver("", []byte("shown"))
	h.deliver("", []byte("not shown"))
	sent := c.call(h.ctx, http.MethodPost, "/v1/conversations/a", "", []byte("reply"))
	h.probe("the page's letter is delivered", "delivered", c.get(h.ctx, "/v1/sent/"+sent.ID+"?wait=30s").word())
	texts := func() (texts []string) {
		for _, e := range c.get(h.ctx, "/v1/conversations").Entries {
			if len(e.Body) > 0 {
				texts = append(texts, string(e.Body))
			}
		}
		slices.Sort(texts)
		return texts
	}
	want := []string{"not shown", "reply", "shown"}
	for until := time.Now().Add(serveWithin); len(texts()) < len(want) && time.Now().Before(until) && sleep(h.ctx, retryAfter); {
	}
	h.probe("a message is marked as read", http.StatusOK, c.call(h.ctx, http.MethodPost, "/v1/conversations/a/read", "", fmt.Appendf(nil, `{"ids": [%q]}`, id)).status)
	h.probe("what was read is freed", http.StatusOK, c.call(h.ctx, http.MethodPost, "/v1/inbox/ack-read", "", nil).status)
	_ = h.processes["c"].stop(os.Kill) // says that it was killed
	delete(h.processes, "c")
	if err := h.run("c"); err != nil {
		return err
	}
	h.awaitServing("c")
	h.probe("what was not read stays in the inbox", []string{"not shown"}, h.bodies("c"))
	h.probe("the conversations outlive a kill, and have each message once", want, texts())
	h.probe("conversations are erased", http.StatusOK, c.call(h.ctx, http.MethodDelete, "/v1/conversations", "", nil).status)
	return nil
}

// tryMistake puts an unknown setting in the file of a running node.
func (h *hand) tryMistake() error {
	path := filepath.Join(h.dir, "b", "voltmesh.toml")
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, append([]byte("lisen = 1\n"), text...), 0o600); err != nil {
		return err
	}
	got := h.apis["b"].call(h.ctx, http.MethodPost, "/v1/reload", "", nil)
	h.probe("a reload names an unknown setting", "bad_settings true", fmt.Sprint(got.Code, " ", strings.Contains(got.Error, "lisen")))
	_, state := h.deliver("", []byte("relayed"))
	h.probe("the node goes on with the settings that it has", "delivered", state)
	return os.WriteFile(path, text, 0o600)
}
