package store

import (
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

// Otherwise a power cut that spoils the last sectors leaves no sign that they were ever synced.
func TestAnAppendEndsWithItsHeadSynced(t *testing.T) {
	t.Parallel()
	var last string
	r := &rig{t: t, node: newNode(t)}
	heads := findDir(r.node, hooks{}).headsPath()
	r.before = func(step, path string) error {
		if path == heads {
			last = step
		}
		return nil
	}
	r.reopen()
	for _, log := range []string{disk.Own, disk.Own, "clinic"} {
		if r.add(log, []byte("mail")); last != "sync" {
			t.Errorf("the last step at the head of %s is %q", log, last)
		}
	}
}
