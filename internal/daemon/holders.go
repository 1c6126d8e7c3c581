package daemon

import (
	"os"
	"path/filepath"
	"strings"

	"harborline.example/voltmesh/internal/host/folder"
)

// holdersFile lies beside the settings, and has the holders of [disk.Origin]. After a lost disk it may be all that names a
// friend which was removed while it had the only copies.
const holdersFile = "data.holders"

// readHolders takes a file that cannot be read for none.
func readHolders(dir string) string {
	text, _ := os.ReadFile(filepath.Join(dir, holdersFile))
	return strings.TrimSpace(string(text))
}

// keepHolders keeps the file up to date until the boot ends. It is only a help, so a failure to write it stops nothing.
func (d *daemon) keepHolders(saved string) {
	for {
		holders := saved
		d.locked(func() { holders = d.node.Holders() })
		if holders != saved && folder.Save(filepath.Join(d.options.Dir, holdersFile), holders+"\n") == nil {
			saved = holders
		}
		select {
		case <-d.ended:
			return
		case <-d.friends.changed:
		}
	}
}
