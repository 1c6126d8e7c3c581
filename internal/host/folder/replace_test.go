package folder

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func TestKeysThatHaveLostANameNeverGetItBack(t *testing.T) {
	dir := t.TempDir()
	must(CreateNetwork(dir, "coast"))
	refused := func(enroll func(string, identity.Request) (identity.Membership, error), i int, words string) {
		t.Helper()
		_, err := enroll(dir, requestOfA(i))
		wantError(t, err, words)
	}
	refused(Replace, 0, "has not been given")
	_, err := Revoke(dir, "a", 0, 0)
	wantError(t, err, "has not been given")
	must(Enroll(dir, requestOfA(0)))
	refused(Enroll, 1, "--replace")
	refused(Replace, 0, "have had the name")

	second := must(Replace(dir, requestOfA(1)))
	if second.Notice.Generation != 1 || must(Replace(dir, requestOfA(1))) != second || must(Enroll(dir, requestOfA(1))) != second {
		t.Error("the same request got another certificate")
	}
	refused(Enroll, 0, "already given")
	refused(Replace, 0, "have had the name")

	if notice := must(Revoke(dir, "a", 0, 0)); !notice.Revokes() || notice.Generation != 1 || !must(Revoke(dir, "a", 0, 0)).Is(notice) || len(must(List(dir))) > 0 {
		t.Error(notice, must(List(dir)))
	}
	refused(Enroll, 1, "revoked")
	refused(Replace, 1, "have had the name")
	for i := 2; i <= identity.LastGeneration; i++ {
		if m := must(Replace(dir, requestOfA(i))); int(m.Notice.Generation) != i {
			t.Fatal(i, m.Notice)
		}
	}
	refused(Replace, 100, "63 times")
	if !slices.Equal(must(List(dir)), []string{"a"}) {
		t.Error("the name is not listed")
	}
	check(t, os.WriteFile(issuedPath(dir, "a", noticesExt), []byte(second.Notice.String()[:80]), fileMode))
	refused(Replace, 100, "damaged")
}

func TestAFolderKeepsNoticesAndRefusesAnOldCard(t *testing.T) {
	dir, n, _ := sample(t)
	authority, keys := identity.NewKeys(identity.Seed{1}), identity.NewKeys(identity.Seed{9}).Public()
	renewed := identity.Membership{Network: n.Membership.Network, Certificate: identity.Issue(authority, "b", keys), Notice: identity.IssueNotice(authority, "b", 1, keys)}
	must(AddFriend(dir, identity.Card{Membership: renewed}, Rates{}))
	must(n.Announce(dir, identity.IssueNotice(authority, "c", 0, identity.PublicKeys{})))
	_, err := n.Announce(dir, identity.IssueNotice(identity.NewKeys(identity.Seed{2}), "b", 1, identity.PublicKeys{}))
	wantError(t, err, "not signed")

	path := filepath.Join(dir, DataDir, noticesFile)
	check(t, Save(path, "voltmesh-notice-v1-damaged\n"+must(ReadText(path))))
	for _, name := range []identity.Name{"b", "c"} {
		_, err := AddFriend(dir, identity.Card{Membership: member(name)}, Rates{})
		wantError(t, err, "have lost the name")
	}
	check(t, os.RemoveAll(filepath.Join(dir, DataDir)))
	if set := must(must(Load(dir)).Notices(dir)); set.Generation("b") != 1 {
		t.Error("the settings lack the card's notice")
	}
}

// Keys whose notice has no date pin a limit: they may as well have been issued after the revocation, and so they keep the name.
func TestARestoredAuthorityRevokesForgottenKeysThatHaveADate(t *testing.T) {
	for name, date := range map[string]uint64{"none": 0, "ahead of its clock": 9e15} {
		t.Run(name, func(t *testing.T) {
			dir, backup := authorityAndBackup(t)
			a := must(openAuthority(dir))
			forgotten := must(Replace(dir, requestOfA(2))).Notice.Dated(a.keys, date)
			if date == 0 {
				forgotten.Date = identity.Date{}
			}
			heard := identity.NewNotices(a.network.Authority)
			must(heard.Add(must(Revoke(backup, "a", 0, 0))))
			if must(heard.Add(forgotten)); heard.Revoked("a") != (date != 0) {
				t.Errorf("the name is revoked: %t", heard.Revoked("a"))
			}
			must(heard.Add(must(Revoke(backup, "a", forgotten.Generation, date))))
			if !heard.Revoked("a") {
				t.Error("the remedy does not help")
			}
		})
	}
}

func TestATieAfterAForgottenRevocationNeedsTheWholeRemedy(t *testing.T) {
	dir, backup := authorityAndBackup(t)
	all := []identity.Notice{must(Revoke(dir, "a", 0, 0)), must(Replace(dir, requestOfA(2))).Notice, must(Replace(backup, requestOfA(3))).Notice}
	heard := identity.NewNotices(must(openAuthority(dir)).network.Authority)
	if addNotices(heard, identity.Announcement{Notices: all}); !heard.Revoked("a") || heard.Tied("a") {
		t.Error("one more replacement is said to be enough")
	}
	must(Revoke(backup, "a", 1, 0))
	must(heard.Add(must(Replace(backup, requestOfA(4))).Notice))
	if addNotices(heard, identity.Announcement{Notices: all}); heard.Revoked("a") {
		t.Error("the remedy does not help")
	}
}

func requestOfA(seed int) identity.Request {
	return identity.NewRequest("a", identity.NewKeys(identity.Seed{byte(seed)}))
}

func authorityAndBackup(t *testing.T) (dir, backup string) {
	dir, backup = t.TempDir(), t.TempDir()
	must(CreateNetwork(dir, "coast"))
	must(Enroll(dir, requestOfA(1)))
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	return dir, backup
}
