package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

// withData returns a folder whose data/ has empty files of these names.
func withData(t *testing.T, dir string, names ...string) string {
	check(t, os.MkdirAll(filepath.Join(dir, DataDir), dirMode))
	for _, name := range names {
		check(t, os.WriteFile(filepath.Join(dir, DataDir, name), nil, fileMode))
	}
	return dir
}

func TestNoCommandTakesAnotherKeysData(t *testing.T) {
	dir, n, _ := sample(t)
	backup, other := must(NewBackup(dir)), ownerFileOf("b", seedOf("b"))
	for _, left := range []string{other, "store-1.db", "store-2.db", AlertsDir, ConversationsFile} {
		_, err := Init(withData(t, t.TempDir(), left), "school", "", "")
		if restoring := backup.Restore(withData(t, t.TempDir(), left)); !errors.Is(err, ErrForeign) || !errors.Is(restoring, ErrForeign) {
			t.Errorf("beside %s, init gave %v and restore %v", left, err, restoring)
		}
	}
	wantError(t, Join(withData(t, dir, other), n.Membership), "the mail of another node, b,")
	wantError(t, backup.Restore(dir), "the mail of another node, b,")
	must(n.Announce(dir, revocation("c")))
	if list := must(readNotices(dataNotices(dir))); list.Notices != nil {
		t.Error("a notice was written into another node's data/")
	}
}

func TestAnEmptyDiskOrTheNodesOwnIsTaken(t *testing.T) {
	dir, n, _ := sample(t)
	backup, own := must(NewBackup(dir)), ownerFileOf("a", n.Seed)
	must(Init(withData(t, t.TempDir(), "lost+found"), "school", "", ""))
	check(t, backup.Restore(withData(t, t.TempDir(), "lost+found")))
	check(t, backup.Restore(withData(t, t.TempDir(), own, "store-2.db")))

	// The certificate of keys that replaced others is lost.
	m := n.Membership
	m.Notice = identity.IssueNotice(identity.NewKeys(identity.Seed{1}), "a", 1, m.Certificate.Keys)
	check(t, os.Remove(filepath.Join(dir, CertificateFile)))
	check(t, Join(withData(t, dir, own, "store-2.db"), m))
}

func TestInitAgainKeepsTheToken(t *testing.T) {
	dir, n, _ := sample(t)
	check(t, os.Remove(filepath.Join(dir, SettingsFile)))
	if must(Init(dir, "a", "", "")); must(readToken(dir)) != n.Token {
		t.Error("the token has changed")
	}
}

func TestARestoreLeavesItsSignUnlessTheNodeIsRunning(t *testing.T) {
	dir, _, _ := sample(t)
	backup := must(NewBackup(dir))
	signed := func() bool {
		_, err := os.Stat(filepath.Join(dir, RestoredFile))
		return err == nil
	}
	_, claim, err := Claim(dir)
	check(t, err)
	if check(t, backup.Restore(dir)); signed() {
		t.Error("a node that is running has not run elsewhere")
	}
	check(t, claim.Close())
	if check(t, backup.Restore(dir)); !signed() {
		t.Error("the store would still be trusted")
	}
}
