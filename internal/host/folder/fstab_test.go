package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestADiskThatTheSystemListsIsExpected(t *testing.T) {
	const listed = "proc /proc proc\nLABEL=mail\tDIR/data/ ext4 nofail 0 2\n"
	for name, c := range map[string]struct {
		table, file string
		linked      bool
		expected    bool
	}{
		"it is listed":                {table: listed, expected: true},
		"data/ is a link to it":       {table: "LABEL=mail DIR/disk ext4", linked: true, expected: true},
		"its line is a comment":       {table: "#LABEL=mail DIR/data ext4\n# DIR/data\n", file: MarkFile},
		"only the folder is listed":   {table: "LABEL=mail DIR ext4\n", file: MarkFile},
		"the first release ran here":  {expected: true},
		"it was restored":             {file: RestoredFile},
		"it was given up":             {table: listed, file: UnmountedFile},
		"the node has never run":      {table: listed, file: NeverRunFile},
		"the node has run without it": {table: listed, file: "data/store-3.db"},
	} {
		t.Run(name, func(t *testing.T) {
			root, err := filepath.EvalSymlinks(t.TempDir())
			dir, table := filepath.Join(root, "my node"), filepath.Join(root, "fstab")
			data, disk := filepath.Join(dir, DataDir), filepath.Join(dir, "disk")
			err = errors.Join(err, os.MkdirAll(disk, 0o700), os.WriteFile(table, []byte(strings.ReplaceAll(c.table, "DIR", root+`/my\040node`)), 0o600))
			if c.linked {
				err = errors.Join(err, os.Symlink(disk, data))
			} else {
				err = errors.Join(err, os.Mkdir(data, 0o700))
			}
			if c.file != "" {
				err = errors.Join(err, os.WriteFile(filepath.Join(dir, c.file), nil, 0o600))
			}
			if err = errors.Join(err, ExpectMount(dir, table, time.Time{})); err != nil {
				t.Fatal(err)
			}
			if m := ReadMount(dir); m != (Mount{Elsewhere: c.expected, UncopiedElsewhere: c.expected}) {
				t.Errorf("the signs say %+v", m)
			}
		})
	}
}

// withoutSigns returns a folder whose data/ has a store, and a table that lists a disk there.
func withoutSigns(t *testing.T) (dir, table string) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	data, table := filepath.Join(dir, DataDir), filepath.Join(dir, "fstab")
	if err = errors.Join(err, os.MkdirAll(filepath.Join(data, "store"), 0o700), os.WriteFile(table, []byte("LABEL=mail "+data+" ext4"), 0o600)); err != nil {
		t.Fatal(err)
	}
	return dir, table
}

func TestAListedDiskIsExpectedAtTheUpgradeWhateverLiesUnderIt(t *testing.T) {
	dir, table := withoutSigns(t)
	if err := ExpectMount(dir, table, time.Now()); err != nil || !ReadMount(dir).UncopiedElsewhere {
		t.Errorf("%v, and the signs say %+v", err, ReadMount(dir))
	}
}

func TestMailThatAListedDiskWouldHideIsNoted(t *testing.T) {
	for _, neverRun := range []bool{false, true} {
		dir, table := withoutSigns(t)
		var err error
		if neverRun {
			err = errors.Join(os.RemoveAll(filepath.Join(dir, DataDir, "store")), os.WriteFile(filepath.Join(dir, NeverRunFile), nil, 0o600))
		}
		if err = errors.Join(err, ExpectMount(dir, table, time.Time{}), NoteMount(dir, true)); err != nil || ReadMount(dir) != (Mount{Uncopied: true}) {
			t.Errorf("never run %v: %v, and the signs say %+v", neverRun, err, ReadMount(dir))
		}
	}
}

func TestADiskThatIsMountedOnlyByHandIsNotExpected(t *testing.T) {
	for _, c := range []struct {
		file, text string
		expected   bool
	}{
		{"fstab", "LABEL=mail DATA ext4 noauto", false},
		{"fstab", "LABEL=mail DATA ext4 rw,noauto,user 0 0\r\n", false},
		{"fstab", "LABEL=mail DATA ext4 noauto,x-systemd.automount", true},
		{"fstab", "/dev/sr0 /cdrom udf noauto\nLABEL=noauto DATA ext4 noauto_da_alloc 0 2", true},
		{"config/fstab", "config mount\n\toption enabled '0'\n\toption target 'DATA'\n", false},
		{"config/fstab", "config mount\n\toption target 'DATA'\n\toption enabled '1'\nconfig mount\n\toption enabled '0'\n", true},
	} {
		dir, table := withoutSigns(t)
		text := strings.Replace(c.text, "DATA", filepath.Join(dir, DataDir), 1)
		check(t, errors.Join(os.Remove(table), os.Mkdir(filepath.Join(dir, "config"), 0o700), os.WriteFile(filepath.Join(dir, c.file), []byte(text), 0o600)))
		if file := AbsentDisk(dir, table); file != "" != c.expected {
			t.Errorf("for %q it names %q", c.text, file)
		}
	}
}

func TestTheTablesOfSystemdAndOpenWrtAreRead(t *testing.T) {
	for file, text := range map[string]string{
		"systemd/system/mail.mount": "[Mount]\nWhat=LABEL=mail\nWhere=DATA\n",
		"config/fstab":              "config mount\n\toption target 'DATA'\n\toption uuid '1234'\n",
	} {
		dir, table := withoutSigns(t)
		file = filepath.Join(dir, file)
		check(t, errors.Join(os.Remove(table), os.MkdirAll(filepath.Dir(file), 0o700)))
		for point, want := range map[string]string{dir: "", filepath.Join(dir, DataDir): file} {
			check(t, os.WriteFile(file, []byte(strings.Replace(text, "DATA", point, 1)), 0o600))
			if got := AbsentDisk(dir, table); got != want {
				t.Errorf("with %s in %s it names %q", point, file, got)
			}
		}
	}
}

func TestAFolderThatExpectsNoDiskHasASignOnlyWhileFriendsLackMail(t *testing.T) {
	dir, _ := withoutSigns(t)
	for _, uncopied := range []bool{false, true, false} {
		check(t, NoteMount(dir, uncopied))
		if _, err := os.Stat(filepath.Join(dir, UnmountedFile)); err == nil != uncopied || ReadMount(dir) != (Mount{Uncopied: uncopied}) {
			t.Errorf("uncopied %t: %v, and the signs say %+v", uncopied, err, ReadMount(dir))
		}
	}
}

// waitsAtTheUpgrade changes a data/ after an earlier release has last run, and reports whether a disk is then expected.
func waitsAtTheUpgrade(t *testing.T, files []string, change func(data string) error) bool {
	dir := t.TempDir()
	data := filepath.Join(dir, DataDir)
	check(t, os.Mkdir(data, 0o700))
	for _, file := range files {
		check(t, os.WriteFile(filepath.Join(data, file), nil, 0o600))
	}
	if birth(data).IsZero() {
		t.Skip("this file system keeps no birth times")
	}
	lastRun := timesOf(data).written
	for !timesOf(dir).written.After(lastRun) { // the file system's clock moves in steps
		check(t, errors.Join(os.Mkdir(data+".tick", 0o700), os.Remove(data+".tick")))
	}
	check(t, errors.Join(change(data), ExpectMount(dir, filepath.Join(dir, "fstab"), lastRun)))
	return ReadMount(dir).Elsewhere
}

func unchanged(string) error { return nil }

func TestAnEmptiedDataAtTheUpgradeWaitsForNoDisk(t *testing.T) {
	if waitsAtTheUpgrade(t, []string{"store"}, func(data string) error { return os.Remove(filepath.Join(data, "store")) }) {
		t.Error("a data/ that was emptied waits")
	}
	if !waitsAtTheUpgrade(t, nil, unchanged) {
		t.Error("a mount point does not")
	}
}

// A script that mounts a disk may make its mount point in the same way.
func TestADataThatIsMadeAgainAtTheUpgradeIsTakenForAMountPoint(t *testing.T) {
	if !waitsAtTheUpgrade(t, []string{"store"}, func(data string) error { return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o700)) }) {
		t.Error("it does not wait")
	}
}

func TestLimitLostPlaceNoDiskIsExpectedOverOldFilesIfNoTableListsOne(t *testing.T) {
	if waitsAtTheUpgrade(t, []string{"store"}, unchanged) {
		t.Error("it waits for a disk that it may never have had")
	}
}

func TestASignSaysWhereTheLogEndsOnlyUntilTheNextRun(t *testing.T) {
	dir := t.TempDir()
	sign := filepath.Join(dir, UnmountedFile)
	end := func() string { _, _, end := readSign(sign); return end }
	if err := errors.Join(Save(sign, ""), SignHere(dir).NoteEnd("0a")); err != nil || end() != "0a" || ReadMount(dir).Uncopied {
		t.Fatal(end(), err)
	}
	if err := SignHere(dir).ForgetEnd(); err != nil || end() != "" || ReadMount(dir).Uncopied {
		t.Fatal(end(), err)
	}
	if err := errors.Join(NoteMount(dir, true), SignHere(dir).NoteEnd("0a")); err != nil || end() != "" || !ReadMount(dir).Uncopied {
		t.Fatal(end(), err)
	}
}

func TestAListedDiskIsExpectedBeforeThereIsADataFolder(t *testing.T) {
	for _, listed := range []bool{true, false} {
		dir, table := withoutSigns(t)
		if check(t, os.RemoveAll(filepath.Join(dir, DataDir))); !listed {
			check(t, os.Remove(table))
		}
		if err := ExpectMount(dir, table, time.Now()); err != nil || ReadMount(dir).UncopiedElsewhere != listed {
			t.Errorf("listed %t: %v, and the signs say %+v", listed, err, ReadMount(dir))
		}
	}
}
