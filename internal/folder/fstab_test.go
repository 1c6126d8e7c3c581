package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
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
