package store

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"harborline.example/voltmesh/internal/host/folder"
)

// findDir finds the store's last folder. One that the file system calls corrupt can be neither renamed nor removed, so
// the next number takes its place. But if it may have mail that no friend has, the node waits for fsck to save that.
func findDir(nodeDir string, hooks hooks) files {
	data, last := filepath.Join(nodeDir, folder.DataDir), 0
	entries, _ := os.ReadDir(data) // checkFormat says what is wrong
	for _, entry := range entries {
		if digits, ok := strings.CutPrefix(entry.Name(), DirName+"."); ok {
			number, _ := strconv.Atoi(digits)
			last = max(last, number)
		}
	}
	numbered := func(n int) files {
		return files{dir: filepath.Join(data, strings.TrimSuffix(DirName+"."+strconv.Itoa(n), ".0")), hooks: hooks}
	}
	f := numbered(last)
	dir, err := f.openToRead(f.dir)
	if err == nil {
		_, err = dir.Readdirnames(0)
		dir.Close()
	}
	if signs := folder.ReadMount(nodeDir); corrupt(err) && !signs.Uncopied && !signs.UncopiedElsewhere {
		return numbered(last + 1)
	}
	return f
}

// corrupt is false for a plain I/O error, which may pass.
func corrupt(err error) bool {
	return errors.Is(err, syscall.EBADMSG) || errors.Is(err, errCorrupt) && !errors.Is(err, syscall.EIO)
}
