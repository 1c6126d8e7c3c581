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

func TestOnlyTheLatestCopyOfAStoppedStoreIsWhole(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		since func(r *rig, saved string) // the copy of the folder was made
		whole bool
	}{
		"nothing has happened": {func(*rig, string) {}, true},
		"it has run on":        {func(r *rig, _ string) { r.reopen().add("clinic", []byte("more")); r.NoteStop() }, false},
		"it has lost power":    {func(r *rig, _ string) { r.reopen().add(disk.Own, []byte("more")) }, false},
		"the copy is damaged": {func(r *rig, saved string) {
			path, _ := filepath.Rel(r.node, r.segments("clinic")[0])
			edit(r.t, filepath.Join(saved, path), flip(10))
		}, false},
		"the sign is put back too": {func(r *rig, saved string) {
			r.reopen().add(disk.Own, []byte("more"))
			must(r.t, os.Rename(filepath.Join(saved, StoppedFile), filepath.Join(r.node, StoppedFile)))
		}, false},
	} {
		r, saved := start(t, newNode(t)), t.TempDir()
		if identify(r.node).born == 0 {
			t.Skip("this file system does not tell a file from its copy")
		}
		r.add(disk.Own, []byte("mail"))
		r.add("clinic", []byte("a friend's mail"))
		r.NoteStop()
		must(t, errors.Join(r.Close(), os.CopyFS(saved, os.DirFS(r.node))))
		c.since(r, saved)
		must(t, errors.Join(r.Close(), os.RemoveAll(filepath.Join(r.node, folder.DataDir))))
		for _, file := range []string{folder.DataDir, MarkFile} { // so the mark shows nothing
			must(t, os.Rename(filepath.Join(saved, file), filepath.Join(r.node, file)))
		}
		if origin := r.reopen().Origin(); origin.Suspect == "" || origin.Whole != c.whole {
			t.Errorf("%s: %+v", name, origin)
		}
	}
}

func TestLimitLostHistoryACopyIsNotCalledWholeIfItsStopCouldNotBeNoted(t *testing.T) {
	r := &rig{t: t, node: newNode(t), before: func(step, path string) error {
		if step == "write" && filepath.Base(path) == stopRoomFile {
			return syscall.ENOSPC
		}
		return nil
	}}
	data := filepath.Join(r.node, folder.DataDir)
	r.reopen().add(disk.Own, []byte("mail"))
	r.NoteStop()
	must(t, errors.Join(r.Close(), os.Rename(data, data+".old"), os.CopyFS(data, os.DirFS(data+".old"))))
	if origin := r.reopen().Origin(); origin.Whole || origin.Suspect == "" {
		t.Errorf("%+v", origin)
	}
}

// The mark may have lost its last writes with the power.
func TestACopyTakesTheOtherDisksPlaceOnlyInTheBootThatWroteTheMark(t *testing.T) {
	defer func() { systemBoot = folder.SystemBoot }()
	for _, boot := range []string{"first", "second"} {
		systemBoot = func() string { return "first" }
		r, _ := healthy(t)
		if identify(r.node) == (fileID{}) {
			t.Skip("this file system does not tell a file from its copy")
		}
		data := filepath.Join(r.node, folder.DataDir)
		must(t, errors.Join(r.Close(), os.Rename(data, data+".old"), os.CopyFS(data, os.DirFS(data+".old"))))
		must(t, os.WriteFile(filepath.Join(r.node, folder.MountedFile), []byte("mail"), 0o600))
		systemBoot = func() string { return boot }
		if origin := r.reopen().Origin(); origin.Suspect == "" || origin.Unmounted != (boot == "second") {
			t.Errorf("in the %s boot: %+v", boot, origin)
		}
	}
}

func TestAStopIsNotedOnADiskThatHasFilledUp(t *testing.T) {
	filled := false
	r := &rig{t: t, node: newNode(t), before: func(step, path string) error {
		if info, err := os.Stat(path); filled && step == "write" && (err != nil || info.Size() == 0) {
			return syscall.ENOSPC
		}
		return nil
	}}
	data := filepath.Join(r.node, folder.DataDir)
	r.reopen().add(disk.Own, []byte("mail"))
	r.PrepareStop()
	filled = true
	r.NoteStop()
	must(t, errors.Join(r.Close(), os.Rename(data, data+".old"), os.CopyFS(data, os.DirFS(data+".old"))))
	filled = false
	if origin := r.reopen().Origin(); origin.Whole != (identify(data).born != 0) {
		t.Errorf("%+v", origin)
	}
}
