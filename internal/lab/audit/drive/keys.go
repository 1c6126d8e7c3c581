package drive

import (
	"path/filepath"
	"slices"
	"strings"
)

// tryNewKeys gives c's name to a new friend of b while the old c runs on, and then revokes the name.
func (h *hand) tryNewKeys() error {
	const fresh = "new-c"
	h.probe("a removed friend is added again", 0, h.exit("b", "friend", "add", h.line("c", "friend", "card")))
	h.probe("its mail flows again", 0, h.exit("c", "send", "a", "back", "--wait", "--deadline", "30s"))
	listen, address, err := h.ports.reserve()
	if err != nil {
		return err
	}
	request := h.line(fresh, "init", "c", "--listen", listen, "--api", address)
	h.probe("join with new keys", 0, h.exit(fresh, "join", h.line("authority", "network", "enroll", request, "--replace")))
	h.probe("the new node adds its friend", 0, h.exit(fresh, "friend", "add", h.line("b", "friend", "card")))
	if h.apis[fresh], err = openAPI(filepath.Join(h.dir, fresh), address); err != nil {
		return err
	}
	if err := h.run(fresh); err != nil {
		return err
	}
	h.awaitServing(fresh)
	sends := func(from, to, text, deadline string) bool {
		return h.exit(from, "send", to, text, "--wait", "--deadline", deadline) == 0
	}
	h.probe("new keys can send", true, sends(fresh, "a", "new keys", "30s"))
	h.probe("new keys are sent to", true, sends("a", "c", "to new keys", "30s"))
	h.probe("the new keys get that", []string{"to new keys"}, h.bodies(fresh))
	h.probe("the old keys do not", false, slices.Contains(h.bodies("c"), "to new keys"))
	h.probe("old keys can't send", false, sends("c", "b", "old keys", "2s"))
	h.probe("announce", 0, h.exit("a", "announce", h.line("authority", "network", "revoke", "c")))
	h.probe("mail flows behind the notice", true, sends("a", "b", "revoked", "30s"))
	h.probe("revoked keys can't send", false, sends(fresh, "b", "revoked keys", "2s"))
	h.probe("a revoked name is not sent to", false, sends("a", "c", "to revoked keys", "2s"))
	h.probe("nothing came from keys that were out", false, strings.Contains(strings.Join(h.bodies("b"), ""), "keys"))
	text, _ := h.command("authority", "", "network", "list")
	h.probe("network list leaves out a revoked name", []string{"a", "b"}, strings.Fields(text))
	return nil
}
