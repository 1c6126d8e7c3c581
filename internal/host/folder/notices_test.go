package folder

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func revocation(name identity.Name) identity.Notice {
	return identity.IssueNotice(identity.NewKeys(identity.Seed{1}), name, 0, identity.PublicKeys{})
}

func TestANoticeOutlivesEitherDisk(t *testing.T) {
	for _, failing := range []string{noticesFile, filepath.Join(DataDir, noticesFile)} {
		dir, n, _ := sample(t)
		check(t, os.MkdirAll(filepath.Join(dir, failing), dirMode)) // it can be neither read nor replaced
		must(n.Announce(dir, revocation("b")))
		check(t, os.Remove(filepath.Join(dir, failing)))
		if !must(n.Notices(dir)).Revoked("b") {
			t.Errorf("the revocation was forgotten when %s failed", failing)
		}
	}
}

func TestABackupHoldsTheNoticesAboutFriendsAndTheLatestOthers(t *testing.T) {
	dir, n, _ := sample(t)
	notices := []identity.Notice{revocation("b")}
	for i := range 2 * backupNotices {
		notices = append(notices, revocation(identity.Name(fmt.Sprintf("n%062d", i))))
	}
	must(n.Announce(dir, notices...))
	path, restored := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	check(t, must(NewBackup(dir)).Save(path, passphrase))
	check(t, must(ReadBackup(path, passphrase)).Restore(restored))
	if set := must(n.Notices(restored)); !set.Revoked("b") || !set.Revoked(notices[len(notices)-1].Name) {
		t.Errorf("%d notices were restored", len(set.All()))
	}
}

func TestLimitStolenKeyANoticeThatNoDiskTookIsForgottenUntilItIsHeardAgain(t *testing.T) {
	dir, n, _ := sample(t)
	failing := []string{filepath.Join(dir, noticesFile), filepath.Join(dir, DataDir, noticesFile)}
	for _, path := range failing {
		check(t, os.MkdirAll(path, dirMode))
	}
	if _, err := n.Announce(dir, revocation("b")); err == nil {
		t.Error("it was called saved")
	}
	for _, path := range failing {
		check(t, os.Remove(path))
	}
	if must(n.Notices(dir)).Revoked("b") {
		t.Error("some disk took it")
	}
	if must(n.Announce(dir, revocation("b"))); !must(n.Notices(dir)).Revoked("b") {
		t.Error("it was not saved when it came again")
	}
}

func TestManyNoticesAreReadAndSavedWithFewCopies(t *testing.T) {
	dir, n, _ := sample(t)
	var notices []identity.Notice
	for i := range 300 {
		notices = append(notices, revocation(identity.Name(fmt.Sprint("home-", i))))
	}
	had := must(n.Announce(dir, notices[1:]...))
	must(n.Announce(dir, notices[0]))
	news := must(n.NoticesOutsideData(dir, func(notice identity.Notice) bool { return had.Revoked(notice.Name) }))
	if !slices.Equal(news.All(), notices[:1]) {
		t.Errorf("%d are news", len(news.All()))
	}

	file := noticesIn(dir)
	text := bytes.Repeat(must(file.read()), 30)
	check(t, file.save(text))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	check(t, saveNotices(file, slices.Values([]string{revocation("another").String()}), HangsAfter))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(3*len(text)) {
		t.Errorf("a file of %d bytes took %d", len(text), after.TotalAlloc-before.TotalAlloc)
	}
}
