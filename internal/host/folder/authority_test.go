package folder

import (
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func authorityThatGave(t *testing.T, name identity.Name) string {
	dir := t.TempDir()
	must(CreateNetwork(dir, "coast"))
	must(Enroll(dir, identity.NewRequest(name, identity.NewKeys(seedOf(name)))))
	return dir
}

func TestCreatingAgainDoesNotHideALostRecord(t *testing.T) {
	for _, lost := range [][]string{{issuedDir}, {issuedDir, networkFile}} {
		dir := authorityThatGave(t, "a")
		for _, name := range lost {
			check(t, os.RemoveAll(filepath.Join(dir, name)))
		}
		CreateNetwork(dir, "coast")
		_, err := Enroll(dir, identity.NewRequest("a", identity.NewKeys(seedOf("another"))))
		wantError(t, err, "the record of the names that were given is gone")
	}
}

func TestADamagedAuthorityKeyIssuesNothing(t *testing.T) {
	dir := authorityThatGave(t, "a")
	path := filepath.Join(dir, authorityKeyFile)
	seed := must(readKey(path))
	seed[5] ^= 1
	check(t, Save(path, formatKey(seed)))
	_, err := Enroll(dir, identity.NewRequest("b", identity.NewKeys(seedOf("b"))))
	wantError(t, err, "restore it from a backup")
}
