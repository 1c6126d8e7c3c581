package drive

import (
	"fmt"
	"os"
	"path/filepath"
)

// tryRestore ruins both ends of a letter, folder and all, and makes each again from its backup.
func (h *hand) tryRestore() error {
	passphrase := filepath.Join(h.dir, "passphrase")
	if err := os.WriteFile(passphrase, []byte("five words drawn at random\n"), 0o600); err != nil {
		return err
	}
	id, _ := h.deliver("ruin", []byte("before"))
	before, cursor := h.unread("")
	for _, name := range []string{"a", "c"} {
		file := filepath.Join(h.dir, name+".backup")
		h.probe("backup", 0, h.exit(name, "backup", file, "--passphrase-file", passphrase))
		_ = h.processes[name].stop(os.Kill) // says that it was killed
		delete(h.processes, name)
		if err := os.RemoveAll(filepath.Join(h.dir, name)); err != nil {
			return err
		}
		h.probe("restore", 0, h.exit(name, "restore", file, "--passphrase-file", passphrase))
		if err := h.run(name); err != nil {
			return err
		}
		h.awaitServing(name)
	}
	again, state := h.deliver("ruin", []byte("before"))
	h.probe("a restored sender gives a repeat its old id", id+" delivered", again+" "+state)
	after, _ := h.unread("")
	h.probe("a restored node has its unread mail, once", before, after)
	_, state = h.deliver("", []byte("restored"))
	after, _ = h.unread(cursor)
	h.probe("a saved cursor gives just the new mail after a restore", "delivered [8]", fmt.Sprint(state, " ", after))
	return nil
}
