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

// Longer than any timer on which a node may open.
const staysClosedFor = 12 * time.Second

// tryCancel cancels a letter that waits for a name which does not exist, and one that has arrived.
func (h *hand) tryCancel() {
	a := h.apis["a"]
	id := h.line("a", "send", "nowhere", "hello")
	listed := "not listed"
	for _, m := range a.page(h.ctx, "outbox", "", 0).Messages {
		if m.ID == id {
			listed = fmt.Sprint(m.To, " ", m.word(), " ", m.WaitingFor != "")
		}
	}
	h.probe("/v1/outbox lists a waiting letter, and says why", "nowhere pending true", listed)
	for _, args := range [][]string{{"outbox"}, {"outbox", "--json"}} {
		text, status := h.command("a", "", args...)
		h.probe(strings.Join(args, " ")+" shows it", "true 0", fmt.Sprint(strings.Contains(text, "nowhere"), status))
	}
	h.exit("a", "cancel", id) // its status is not documented
	h.probe("a cancelled letter to nobody", "unconfirmed", a.get(h.ctx, "/v1/sent/"+id+"?wait=2s").word())
	id, _ = h.deliver("", []byte("too late"))
	h.probe("a cancel that comes too late", "delivered", a.call(h.ctx, http.MethodPost, "/v1/sent/"+id+"/cancel", "", nil).word())
}

// tryGiveUp wipes a while b, its only friend, is dead.
func (h *hand) tryGiveUp() error {
	h.probe("a friend that is not waited for can't be given up", 1, h.exit("a", "friend", "give-up", "b"))
	for _, name := range []string{"a", "b"} {
		_ = h.processes[name].stop(os.Kill) // says that it was killed
		delete(h.processes, name)
	}
	if err := os.RemoveAll(filepath.Join(h.dir, "a", "data")); err != nil {
		return err
	}
	if err := h.run("a"); err != nil {
		return err
	}
	sleep(h.ctx, staysClosedFor)
	for _, call := range [][2]string{{"GET", "/v1/inbox"}, {"GET", "/v1/outcomes"}, {"GET", "/v1/outbox"}, {"POST", "/v1/send/a?urgent=true"}} {
		got := h.apis["a"].call(h.ctx, call[0], call[1], "", nil)
		words := strings.FieldsFunc(got.Error, func(r rune) bool { return r < 'a' || r > 'z' })
		h.probe(call[1]+" at a wiped node names the dark friend", "503 catching_up true", fmt.Sprint(got.status, " ", got.Code, " ", slices.Contains(words, "b")))
	}
	h.probe("friend give-up", 0, h.exit("a", "friend", "give-up", "b"))
	h.awaitServing("a")
	h.probe("it then takes mail", 0, h.exit("a", "send", "a", "hello", "--wait"))
	return nil
}
