package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/lab/fixture"
	"harborline.example/voltmesh/internal/migrate/format1"
)

func TestTheNodeBootsAgainOnceItsOldStoreCanBeRead(t *testing.T) {
	dir, stopped := t.TempDir(), make(chan error, 1)
	path, sound := filepath.Join(dir, format1.FileName), filepath.Join(dir, "sound")
	d := &daemon{ended: make(chan struct{}), stop: func(err error) { stopped <- err }}
	defer close(d.ended)
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(os.Symlink(dir, path)) // a folder opens, and gives read errors
	go d.awaitFormat1(path, time.Millisecond)
	select {
	case <-stopped:
		t.Fatal("it boots again while the errors last")
	case <-time.After(100 * time.Millisecond):
	}
	must(os.WriteFile(sound, fixture.Format1.File(fixture.Clinic+"/data/"+format1.FileName), 0o600))
	must(os.Symlink(sound, path+".new"))
	must(os.Rename(path+".new", path))
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("it does not boot again")
	}
}

func TestAnOldStoreUnderAListedDiskIsNotConverted(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	data, table := filepath.Join(dir, folder.DataDir), filepath.Join(dir, "fstab")
	if err = errors.Join(err, os.Mkdir(data, 0o700), os.WriteFile(filepath.Join(data, format1.FileName), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for point, want := range map[string]error{dir: nil, data: errAbsentDisk} {
		if err := errors.Join(os.WriteFile(table, []byte("LABEL=mail "+point+" ext4"), 0o600), checkFormat1Disk(dir, table)); !errors.Is(err, want) {
			t.Errorf("with a disk for %s: %v", point, err)
		}
	}
}
