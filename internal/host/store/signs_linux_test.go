package store

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
)

// A disk that is mounted late has the longer log, so no count of records shows that it is old.
func TestAStoreThatWasAwayIsOld(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	data := filepath.Join(r.node, folder.DataDir)
	away := []string{data + ".a", data + ".b"}
	must(t, os.Rename(data, away[0]))
	r.reopen().expect(empty)
	r.add(disk.Own, []byte("acknowledged"))
	for turn := range 4 {
		r.Close()
		must(t, os.Rename(data, away[1-turn%2]))
		must(t, os.Rename(away[turn%2], data))
		staysUntilOwnWrite(r, old)
	}
}

func TestADiskThatIsMountedUnderARunningNodeIsLeftAlone(t *testing.T) {
	t.Parallel()
	r, want := healthy(t)
	data := filepath.Join(r.node, folder.DataDir)
	must(t, os.Rename(data, data+".disk"))
	r.reopen()
	must(t, os.Rename(data, data+".hidden"))
	must(t, os.Rename(data+".disk", data))
	if r.do(disk.Own, disk.Write{Append: numbered(1, 1)}) == nil || r.broke.Load() == nil {
		t.Fatal("the store wrote into another")
	}
	if r.reopen().expect(old); !contentOf(r, disk.Own).equal(want[disk.Own]) {
		t.Error(contentOf(r, disk.Own))
	}
}

func eachFile(t *testing.T, dir string, visit func(relative string) error) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return visit(path)
	}))
}

// As with cp, every file keeps its inode, and the mark goes back too.
func TestAFolderThatIsCopiedOverIsNoticed(t *testing.T) {
	t.Parallel()
	r, _ := healthy(t)
	if !hasWatermark(r.files.path(headsFile)) {
		t.Skip("this file system keeps no watermark")
	}
	snapshot := t.TempDir()
	must(t, os.CopyFS(snapshot, os.DirFS(r.node)))
	r.reopen().add(disk.Own, []byte("acknowledged"))
	r.Close()
	eachFile(t, snapshot, func(path string) error {
		b, _ := os.ReadFile(filepath.Join(snapshot, path))
		return os.WriteFile(filepath.Join(r.node, path), b, 0o600)
	})
	staysUntilOwnWrite(r, copied)

	eachFile(t, r.node, func(path string) error {
		path = filepath.Join(r.node, path)
		os.Chown(path, os.Getuid(), os.Getgid())
		os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))
		return os.Chmod(path, 0o640)
	})
	r.reopen().expect(trusted)
}

func TestADamagedHeadComesFromTheMark(t *testing.T) {
	t.Parallel()
	for _, slot := range []int{1, 2, maxLogs} {
		r, want := healthy(t)
		edit(t, r.files.path(headsFile), func(b []byte) []byte { b[slot*slotSize+20] ^= 1; return b })
		r.reopen().expect(trusted)
		for log, want := range want {
			if !contentOf(r, log).equal(want) {
				t.Errorf("%s holds %v", log, contentOf(r, log))
			}
		}
	}
}
