package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestASignOfAnotherBootMayBeAnImages(t *testing.T) {
	for _, image := range []bool{false, true} {
		node := newNode(t)
		if path := filepath.Join(node, folder.NeverRunFile); image {
			text, _ := os.ReadFile(path)
			must(t, os.WriteFile(path, []byte(strings.Replace(string(text), folder.SystemBoot(), "another", 1)), 0o600))
		}
		if origin := start(t, node).Origin(); !origin.New || origin.MayHaveRun != image {
			t.Errorf("image %v: %+v", image, origin)
		}
	}
}

func TestAStoreOnItsOwnDiskOutlivesItsFolder(t *testing.T) {
	if !withMounts(t) {
		return
	}
	for _, ownDisk := range []bool{false, true} {
		node := newNode(t)
		if data := filepath.Join(node, folder.DataDir); ownDisk {
			must(t, os.Mkdir(data, 0o700))
			mount(t, data, "32m")
		}
		r := start(t, node)
		must(t, r.do(disk.Own, disk.Write{Append: [][]byte{{1}}}))
		for _, text := range []string{folder.FolderOnlyText, "\n"} {
			must(t, os.WriteFile(filepath.Join(node, folder.RestoredFile), []byte(text), 0o600))
			if origin := r.reopen().Origin(); !origin.Restored || origin.Whole != (ownDisk && text == folder.FolderOnlyText) {
				t.Errorf("own disk %v, sign %q: %+v", ownDisk, text, origin)
			}
			must(t, r.do(disk.Own, disk.Write{Append: [][]byte{{2}}}))
		}
	}
}
