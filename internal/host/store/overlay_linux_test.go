package store

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestAnOverlayOverMemoryIsNoPlaceForMail(t *testing.T) {
	if !withMounts(t) {
		return
	}
	must(t, os.Unsetenv(folder.InMemoryVariable))
	node, memory := t.TempDir(), mount(t, t.TempDir(), "8m")
	must(t, errors.Join(os.Mkdir(memory+"/upper", 0o700), os.Mkdir(memory+"/work", 0o700)))
	must(t, unix.Mount("overlay", node, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+memory+"/upper,workdir="+memory+"/work"))
	t.Cleanup(func() { unix.Unmount(node, unix.MNT_DETACH) })
	if err := folder.CheckLasting(node); !errors.Is(err, folder.ErrOverMemory) || !folder.InMemory(node) {
		t.Errorf("it passes for a disk: %v", err)
	}
	must(t, folder.CheckLasting(memory))
}
