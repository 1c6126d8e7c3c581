package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/knownissue"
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
		"its line is a comment":       {table: "#LABEL=mail DIR/data ext4\n# DIR/data\n"},
		"only the folder is listed":   {table: "LABEL=mail DIR ext4\n"},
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
			if err = errors.Join(err, ExpectMount(dir, table, false)); err != nil {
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
	if err := ExpectMount(dir, table, true); err != nil || !ReadMount(dir).UncopiedElsewhere {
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
		if err = errors.Join(err, ExpectMount(dir, table, false), NoteMount(dir, true)); err != nil || ReadMount(dir) != (Mount{Uncopied: true}) {
			t.Errorf("never run %v: %v, and the signs say %+v", neverRun, err, ReadMount(dir))
		}
	}
}

func TestTheFirstSignOfADiskDoesNotSayThatFriendsHaveAll(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("/dev", filepath.Join(dir, DataDir)); err != nil || !apart(dir) { // it is only listed
		t.Skip("no other mount is at hand: ", err)
	}
	if err := ExpectMount(dir, "", false); err != nil || ReadMount(dir) != (Mount{Uncopied: true}) {
		t.Errorf("%v, and the signs say %+v", err, ReadMount(dir))
	}
}

// Its folder is the same as that of a node whose disk is late, and is mounted by other means than the table.
func TestAnEmptiedDataAtTheUpgradeWaitsForNoDisk(t *testing.T) {
	knownissue.Expect(t, "A node whose data/ is emptied at the upgrade waits for a disk that it never had")
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(dir, DataDir), 0o700), ExpectMount(dir, "", true)); err != nil || ReadMount(dir).Elsewhere {
		t.Errorf("%v, and the signs say %+v", err, ReadMount(dir))
	}
}
