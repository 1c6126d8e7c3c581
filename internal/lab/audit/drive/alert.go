package drive

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// tryAlert has a alert more names than its urgent mail may reach at once, and kills it as it begins. Only the first
// and the last name exist.
func (h *hand) tryAlert() error {
	const absent = 130
	names := []string{"b"}
	for i := range absent {
		names = append(names, fmt.Sprint("home-", i))
	}
	request, _ := json.Marshal(map[string]any{"list": strings.Join(append(names, "c"), "\n"), "body": []byte("boil water")}) // always encodes
	start := func() answer {
		return h.apis["a"].call(h.ctx, http.MethodPost, "/v1/alerts?urgent=true", "boil", request)
	}
	first := start()
	h.probe("an alert is accepted", http.StatusAccepted, first.status)
	_ = h.processes["a"].stop(os.Kill) // says that it was killed
	delete(h.processes, "a")
	if err := h.run("a"); err != nil {
		return err
	}
	h.awaitServing("a")
	var states map[string]int
	for until := time.Now().Add(serveWithin); (states["delivered"] < 2 || states["pending"] < absent) && time.Now().Before(until) && sleep(h.ctx, retryAfter); {
		states = map[string]int{}
		for _, r := range h.apis["a"].get(h.ctx, "/v1/alerts/"+first.ID).Recipients {
			states[r.State]++
		}
	}
	h.probe("an alert goes on after a kill, and says who has it", map[string]int{"delivered": 2, "pending": absent}, states)
	h.probe("an alert that is repeated has its old id", first.ID, start().ID)
	h.probe("an alert is cancelled", http.StatusOK, h.apis["a"].call(h.ctx, http.MethodPost, "/v1/alerts/"+first.ID+"/cancel", "", nil).status)
	list := filepath.Join(h.dir, "list")
	if err := os.WriteFile(list, []byte("b\nc\n"), 0o600); err != nil {
		return err
	}
	text, status := h.command("a", "", "send", "--to-list", list, "all clear", "--wait")
	h.probe("send --to-list prints a line for each name", "2 0", fmt.Sprint(strings.Count(text, "\n"), status))
	for _, name := range []string{"b", "c"} {
		h.probe(name+" has each alert once", []string{"boil water", "all clear"}, h.bodies(name))
	}
	return nil
}

// bodies lists the first page of a node's inbox.
func (h *hand) bodies(node string) (bodies []string) {
	for _, m := range h.apis[node].page(h.ctx, "inbox", "", 0).Messages {
		bodies = append(bodies, string(m.Body))
	}
	return bodies
}
