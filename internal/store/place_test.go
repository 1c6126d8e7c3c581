package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/folder"
)

func TestAStoreThatIsMountedOverAnUnwritablePlaceIsNotOverwritten(t *testing.T) {
	t.Parallel()
	for _, hadStore := range []bool{false, true} {
		mounted, node := start(t, newNode(t)), t.TempDir()
		mounted.add(disk.Own, []byte("need insulin"))
		mounted.Close()
		if hadStore {
			start(t, node).Close()
		}
		failure := error(syscall.EROFS)
		r := (&rig{t: t, node: node, before: func(string, string) error { return failure }}).reopen()
		data := filepath.Join(node, folder.DataDir)
		must(t, os.MkdirAll(data, 0o700))
		must(t, os.Rename(data, data+".hidden"))
		must(t, os.Rename(filepath.Join(mounted.node, folder.DataDir), data))
		failure = nil
		if err := r.do(disk.Own, disk.Write{Append: [][]byte{[]byte("I am behind")}}); !errors.Is(err, errInDoubt) {
			t.Errorf("the write gave %v", err)
		}
		if got := r.reopen().Read(disk.Own, 1); string(got) != "need insulin" {
			t.Errorf("the first record is %q", got)
		}
	}
}
