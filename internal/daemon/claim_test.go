package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
)

// Locks on the files of a disk that has dropped off are not seen on the same disk when it is mounted again.
func TestAFolderThatComesBackIsClaimedAgain(t *testing.T) {
	dir, reload := filepath.Join(t.TempDir(), "node"), make(chan os.Signal, 1)
	go keepClaim(t.Context(), dir, reload)
	if err := errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, folder.KeyFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	select {
	case <-reload:
	case <-time.After(30 * time.Second):
		t.Error("what was edited meanwhile is not read")
	}
	if !folder.Running(dir) {
		t.Error("commands would take the node for stopped")
	}
}
