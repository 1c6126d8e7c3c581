package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/long"
)

func (m *member) expectBulletins(texts ...string) {
	eventually(m.t, m.name+" to show "+strings.Join(texts, " and "), func() bool {
		page, err := m.api.Bulletins(m.t.Context(), "", 0)
		return err == nil && slices.EqualFunc(page.Bulletins, texts, func(b client.Bulletin, text string) bool { return string(b.Body) == text })
	})
}

// senderAndHome are friends. The office runs, and may send bulletins.
func senderAndHome(t *testing.T) (office, home *member) {
	authority := newAuthority(t)
	office, home = enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	office.start()
	return office, home
}

func TestABulletinOutlivesItsSenderAndALostDisk(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	office, mast, home := enroll(authority, "office"), enroll(authority, "mast"), enroll(authority, "home")
	befriend(office, mast)
	befriend(mast, home)
	office.start()
	office.refuses("may not send bulletins", "bulletin", "too soon")
	authority.refuses("has not been given", "network", "allow", "nobody", "--bulletins")
	stranger := newAuthority(t)
	enroll(stranger, "office")
	office.refuses("not signed", "announce", stranger.do("network", "allow", "office", "--bulletins"))
	allowed := authority.do("network", "allow", "Office", "--bulletins")
	mast.do("announce", allowed)
	mast.start()
	eventually(t, "the permit", func() bool { page, _ := office.api.Bulletins(t.Context(), "", 0); return page.MaySend })

	first := office.do("bulletin", "leave the shore", "--key", "k")
	second := office.do("bulletin", "boil\x1b water", "--for", "2d")
	office.refuses("1000 bytes", "bulletin", strings.Repeat("x", 1001))
	office.refuses("looks like a command", "bulletin", "list")
	office.refuses("not blank", "bulletin", " ")
	office.kill()
	office.start()
	if again := office.do("bulletin", "leave the shore", "--key", "k"); again != first {
		t.Errorf("the repeat is %s, not %s", again, first)
	}
	mast.expectBulletins("leave the shore", "boil\x1b water")
	office.kill()
	home.start()
	home.expectBulletins("leave the shore", "boil\x1b water")
	last := regexp.MustCompile(`47 h \d+ min left\) office: boil\\x1b water$`)
	if shown := home.do("bulletins"); !strings.HasPrefix(shown, first) || !last.MatchString(shown) {
		t.Error(shown)
	}

	had, err := home.api.Bulletins(t.Context(), "", 0)
	check(t, err)
	home.kill()
	for _, lost := range []string{folder.DataDir, folder.BulletinsFile} {
		check(t, os.RemoveAll(filepath.Join(home.dir, lost)))
	}
	home.start()
	home.expectBulletins("leave the shore", "boil\x1b water")
	office.start()
	third := office.do("bulletin", "go to the school", "--replace", first)
	if page, err := home.api.Bulletins(t.Context(), had.Cursor, time.Minute); err != nil || len(page.Bulletins) != 1 || !slices.Equal(page.InForce, []string{second, third}) {
		t.Fatal(page, err)
	}
	office.refuses("no such bulletin", "bulletin", "--withdraw", first)
	office.do("bulletin", "--withdraw", second)
	home.expectBulletins("go to the school")

	home.do("announce", authority.do("network", "allow", "office", "--none"))
	office.expectBulletins()
	eventually(t, "the office to save what it has heard", func() bool { _, _, err := office.try("", "announce", allowed); return err != nil })
	office.refuses("later notice", "announce", allowed)
	office.refuses("clock is past 20", "announce", allowed)
	office.refuses("may not send bulletins", "bulletin", "too late")
}

func TestABulletinThatNoDiskCouldKeepIsRefused(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	office, home := enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	check(t, os.Mkdir(filepath.Join(office.dir, folder.BulletinsFile), 0o700))
	office.start()
	office.refuses("no friend is in reach", "bulletin", "lost at a restart")
	home.start()
	office.awaitLink(home)
	eventually(t, "the friend's word on earlier bulletins", func() bool {
		_, stderr, err := office.try("", "bulletin", "kept by a friend")
		if err != nil && !strings.Contains(stderr, "catching up") {
			t.Fatal(err, stderr)
		}
		return err == nil
	})
	home.expectBulletins("kept by a friend")
}

func TestARestoredSenderDoesNotDenyItsRight(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	office, home := enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	office.start()
	home.start()
	id := office.do("bulletin", "leave the shore")
	home.expectBulletins("leave the shore")
	file, passphrase := filepath.Join(t.TempDir(), "backup"), passphraseFlag(t, "the right passphrase")
	office.do("backup", file, passphrase)
	home.kill()
	office.kill()
	check(t, os.RemoveAll(office.dir))
	office.do("restore", file, passphrase)
	office.do("announce", authority.do("network", "allow", "home", "--bulletins")) // another's permit may come first
	for _, losesDisk := range []bool{false, false, true} {
		if losesDisk {
			check(t, os.RemoveAll(filepath.Join(office.dir, "data")))
		}
		office.start()
		err := office.api.WithdrawBulletin(t.Context(), id)
		if refusal, is := errors.AsType[*client.Error](err); !is || refusal.Code != "catching_up" {
			t.Errorf("with no friend in reach it says %v", err)
		}
		office.kill()
	}
	office.start()
	home.start()
	office.expectBulletins("leave the shore")
	office.do("bulletin", "go to the school", "--replace", id)
	home.expectBulletins("go to the school")
}

func TestBulletinsInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority := newAuthority(t)
	office, home := enroll(authority, "office"), enroll(authority, "home")
	befriend(office, home)
	office.do("announce", authority.do("network", "allow", "office", "--bulletins"))
	browse(t, "bulletins.test.js", map[string]*member{"office": office, "home": home})
}
