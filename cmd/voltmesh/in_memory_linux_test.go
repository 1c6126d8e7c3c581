package main

import (
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestAFolderInMemoryIsMadeOnlyOnRequest(t *testing.T) {
	t.Setenv(inMemoryVariable, "")
	t.Setenv(passphraseVariable, "five random words are here")
	first, second := place{t, filepath.Join(otherDisk(t), "new", "node")}, place{t, otherDisk(t)}
	backup := filepath.Join(t.TempDir(), "backup")
	if first.refuses("is in memory", "init", "clinic"); exists(first.dir) {
		t.Error("it was made all the same")
	}
	first.do("init", "clinic", "--in-memory")
	first.do("backup", backup)
	second.refuses("is in memory", "restore", backup)
	second.do("restore", backup, "--in-memory")
}

func TestTheStatusNamesADataInMemory(t *testing.T) {
	t.Parallel()
	m := line(t, 1)[0]
	if m.warns("in_memory") != folder.InMemory(m.dir) {
		t.Error(m.status().Warnings)
	}
	if m.onOwnDisk(); !m.warns("in_memory") {
		t.Error(m.status().Warnings)
	}
}
