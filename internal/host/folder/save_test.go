package folder

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestSaveKeepsLinksOwnersAndModes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	uid, gid := os.Getuid(), os.Getgid()
	if uid == 0 {
		uid, gid = 1234, 2345
	}
	top := t.TempDir()
	at := func(name string) string { return filepath.Join(top, name) }
	check(os.MkdirAll(at("deep/node"), 0o700))
	check(os.Mkdir(at("deep/etc"), 0o700))
	check(os.WriteFile(at("deep/etc/real"), []byte("old"), 0o600))
	check(os.Chmod(at("deep/etc/real"), 0o640))
	for link, to := range map[string]string{
		"node": "deep/node", "deep/node/near": "../etc/real", "deep/node/far": at("node/near"), "deep/node/early": "../etc/new", "loop": "loop",
	} {
		check(os.Symlink(to, at(link)))
	}
	for _, name := range []string{"deep/node", "deep/etc", "deep/etc/real", "deep/node/early"} {
		check(os.Lchown(at(name), uid, gid))
	}

	for _, c := range []struct {
		saved, real string
		mode        os.FileMode
	}{{"near", "etc/real", 0o640}, {"far", "etc/real", 0o640}, {"early", "etc/new", 0o600}, {"plain", "node/plain", 0o600}} {
		check(Save(at("node/"+c.saved), c.saved))
		text, _ := ReadText(at("deep/" + c.real))
		info, err := os.Lstat(at("deep/" + c.real))
		check(err)
		if u, g := ownerOf(info); text != c.saved || u != uid || g != gid || info.Mode() != c.mode {
			t.Errorf("saving %s left %q, of %d:%d, %v", c.saved, text, u, g, info.Mode())
		}
	}
	if Save(at("loop"), "") == nil {
		t.Error("a loop of links was saved to")
	}
	if os.Getuid() == 0 {
		check(os.Symlink(at("roots"), at("node/planted")))
		check(os.Lchown(at("node/planted"), uid, gid))
		if err := Save(at("node/planted"), "text"); err == nil || !strings.Contains(err.Error(), "not that user's") {
			t.Errorf("root followed a user's link out of that user's files: %v", err)
		}
	}
}
