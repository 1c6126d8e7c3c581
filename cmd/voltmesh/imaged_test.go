package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/host/folder"
)

func TestACardThatWasImagedFromAnInstallHasItsOwnLink(t *testing.T) {
	t.Parallel()
	original := prepare(t, "original")
	original.kill()
	card := original
	card.member = &member{place: place{t, filepath.Join(t.TempDir(), "card")}, name: "card"}
	check(t, os.CopyFS(card.dir, os.DirFS(original.dir)))
	t.Cleanup(card.kill)
	card.process = exec.Command(binary, "run", "--dir", card.dir)
	check(t, card.process.Start())
	eventually(t, "the card to refuse the install's code", func() bool { status, _ := card.ask(original.code, "GET", "setup", ""); return status == 401 })
	_, card.code, _ = strings.Cut(card.do("setup"), "#setup=")
	card.gets(200, "GET", "setup", "")
	if folder.OwnCertificate(card.dir).Leaf.Equal(folder.OwnCertificate(original.dir).Leaf) {
		t.Error("the two have one key for TLS")
	}
	card.kill()
	original.switchOn() // with its first code
}
