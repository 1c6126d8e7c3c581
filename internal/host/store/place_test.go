package store

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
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

func TestNoRecordIsReadFromAStoreThatIsMountedOverAnOpenOne(t *testing.T) {
	t.Parallel()
	for _, log := range []string{disk.Own, "clinic"} {
		mounted, r := start(t, newNode(t)), start(t, newNode(t))
		mounted.add(log, []byte("old news"))
		mounted.Close()
		r.add(log, []byte("insulin!"))
		r.reopen()
		data := filepath.Join(r.node, folder.DataDir)
		must(t, os.Rename(data, data+".hidden"))
		must(t, os.Rename(filepath.Join(mounted.node, folder.DataDir), data))
		if got := r.Read(log, 1); got != nil || r.broke.Load() == nil {
			t.Errorf("%s gave %q, and the store broke with %v", log, got, r.broke.Load())
		}
	}
}

func TestNoStoreIsMadeBesideOneOfFormat1ThatIsMountedLate(t *testing.T) {
	t.Parallel()
	node, failure := t.TempDir(), error(syscall.EROFS)
	r := (&rig{t: t, node: node, before: func(string, string) error { return failure }}).reopen()
	data := filepath.Join(node, folder.DataDir)
	must(t, os.MkdirAll(data, 0o700))
	must(t, os.WriteFile(filepath.Join(data, format1), []byte("need insulin"), 0o600))
	failure = nil
	if err := r.do(disk.Own, disk.Write{Append: [][]byte{[]byte("I am behind")}}); !errors.Is(err, errInDoubt) {
		t.Errorf("the write gave %v", err)
	}
	if err := checkFormat(data); !errors.Is(err, ErrFormat1) {
		t.Errorf("the next start finds %v", err)
	}
}
