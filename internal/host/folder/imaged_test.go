package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

// onMachine has the rest of a test see a system with these files.
func onMachine(t *testing.T, files map[string]string) {
	t.Helper()
	systemRoot = t.TempDir()
	t.Cleanup(func() { systemRoot = "/" })
	for name, text := range files {
		path := filepath.Join(systemRoot, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func board(serial, card string, addresses ...string) map[string]string {
	files := map[string]string{"etc/machine-id": "one-for-all", "sys/firmware/devicetree/base/serial-number": serial, "sys/block/mmcblk0/device/cid": card}
	for i, address := range addresses {
		adapter := fmt.Sprint("sys/class/net/eth", i)
		files[adapter+"/address"], files[adapter+"/addr_assign_type"], files[adapter+"/device"] = address, "0", ""
	}
	return files
}

// secretsOf starts a node as far as its name, and returns every secret that it then has.
func secretsOf(t *testing.T, dir string) (secrets [4]string) {
	t.Helper()
	setup, err := PrepareSetup(dir, Setup{})
	if err == nil {
		OwnCertificate(dir)
		err = setup.Name(dir, "home")
	}
	secrets[0] = setup.Code
	for i, name := range []string{ownCertificateFile, KeyFile, TokenFile} {
		if err == nil {
			secrets[1+i], err = ReadText(filepath.Join(dir, name))
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return secrets
}

func TestAnImageKeepsNoSecretOnAnotherMachine(t *testing.T) {
	for name, c := range map[string]struct {
		made, booted map[string]string
		copied, same bool
	}{
		"a reboot":                {made: board("1", "a", "m"), booted: board("1", "a", "m"), same: true},
		"an adapter more":         {made: board("", "", "m"), booted: board("", "", "n", "m"), same: true},
		"an adapter that is late": {made: board("", "", "m"), booted: board("", ""), same: true},
		"another board":           {made: board("1", "", "m"), booted: board("2", "", "m")},
		"another card":            {made: board("1", "a", "m"), booted: board("1", "b", "m")},
		"other adapters":          {made: board("", "", "m"), booted: board("", "", "n")},
		"built in a chroot":       {booted: board("1", "")},
		"another system":          {made: map[string]string{"etc/machine-id": "1"}, booted: map[string]string{"etc/machine-id": "2"}},
		"a copy of the files":     {made: board("1", "a", "m"), booted: board("1", "a", "m"), copied: true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			onMachine(t, c.made)
			before := secretsOf(t, dir)
			if original := dir; c.copied {
				if dir = filepath.Join(t.TempDir(), "copy"); os.CopyFS(dir, os.DirFS(original)) != nil {
					t.Fatal("the copy failed")
				}
			}
			onMachine(t, c.booted)
			after := secretsOf(t, dir)
			for i := range before {
				if (before[i] == after[i]) != c.same {
					t.Errorf("secret %d has stayed: %t", i, !c.same)
				}
			}
			if secretsOf(t, dir) != after {
				t.Error("the next start has other secrets again")
			}
		})
	}
}

func TestAKeyOutlastsARenewalIfItMayHaveACertificate(t *testing.T) {
	for name, change := range map[string]func(dir string) error{
		"it has joined":       func(dir string) error { return Save(filepath.Join(dir, CertificateFile), "") },
		"it was restored":     func(dir string) error { return os.Remove(filepath.Join(dir, NeverRunFile)) },
		"0c78beb7 has set up": func(dir string) error { return os.Remove(filepath.Join(dir, originFile)) },
	} {
		dir := t.TempDir()
		onMachine(t, board("1", "a"))
		before := secretsOf(t, dir)
		if err := change(dir); err != nil {
			t.Fatal(err)
		}
		onMachine(t, board("2", "b"))
		renewed, err := RenewIfImaged(dir)
		setup, _ := ReadSetup(dir)
		if key, _ := ReadText(filepath.Join(dir, KeyFile)); !renewed || err != nil || key != before[2] || setup.Code == before[0] {
			t.Errorf("if %s, renewed is %t with %v, and the key has stayed: %t", name, renewed, err, key == before[2])
		}
	}
}

func TestOnlyTheNodeThatAskedGetsBackTheKeyThatARenewalTookAway(t *testing.T) {
	for what, c := range map[string]struct {
		serial      string
		named, want identity.Name
		list        bool
	}{
		"a firmware upgrade":           {serial: "1", want: "cape-1"},
		"and its name is typed again":  {serial: "1", named: "cape-1", want: "cape-1"},
		"a copy with another name":     {serial: "1", named: "cape-2"},
		"a copy gets the town's list":  {serial: "1", list: true},
		"it finds its own in the list": {serial: "1", named: "cape-2", list: true, want: "cape-2"},
		"another board":                {serial: "2"},
	} {
		master, dir, authority := t.TempDir(), filepath.Join(t.TempDir(), "copy"), t.TempDir()
		must(CreateNetwork(authority, "harbor"))
		onMachine(t, board("1", "a"))
		must(PrepareSetup(master, Setup{}))
		text := must(Enroll(authority, must(Init(master, "cape-1", "", "")))).String()
		check(t, os.CopyFS(dir, os.DirFS(master)))
		onMachine(t, board(c.serial, "a"))
		must(RenewIfImaged(dir))
		other := must(Init(t.TempDir(), "cape-2", "", ""))
		if c.named != "" {
			other = must(Init(dir, c.named, "", ""))
		}
		if c.list {
			text += "\n" + must(Enroll(authority, other)).String()
		}
		before, _ := ReadText(filepath.Join(dir, KeyFile))
		m, _, err := CertificateIn(dir, text)
		if after, _ := ReadText(filepath.Join(dir, KeyFile)); after != before {
			t.Errorf("%s: a look at the text has changed the key", what)
		}
		var joined identity.Name
		if err == nil && errors.Join(TakeKeyBack(dir, m.Certificate), Join(dir, m)) == nil {
			joined = must(Load(dir)).Membership.Certificate.Name
		}
		if joined != c.want {
			t.Errorf("%s: it has joined as %q", what, joined)
		}
	}
}
