package store

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/disk"
)

func TestWithNoJournalASegmentsExtentsFitItsInode(t *testing.T) {
	if !withMounts(t) {
		return
	}
	if lacksJournal(mountImage(t, 16, "mkfs.ext4")) {
		t.Error("a disk with a journal is said to lack one")
	}
	node := withSign(t, mountImage(t, 64, "mkfs.ext4", "-b", "4096", "-O", "^has_journal"))
	r := start(t, node)
	for round := range 120 {
		for _, log := range []string{disk.Own, "ann", "bob", "cy"} {
			r.add(log, numbered(1, 1+round*997%9000)...)
		}
	}
	segments, _ := filepath.Glob(r.files.path("*.0.*"))
	if len(segments) < 8 {
		t.Fatalf("there are only these segments: %v", segments)
	}
	for _, path := range segments {
		out, err := exec.Command("filefrag", "-v", path).Output()
		must(t, err)
		if strings.Contains(string(out), "\n   4:") { // it counts from 0
			t.Errorf("a segment has over four extents:\n%s", out)
		}
	}
}
