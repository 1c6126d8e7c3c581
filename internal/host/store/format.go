package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harborline.example/voltmesh/internal/host/folder"
)

// The programs of every format refuse a data/ with a store-*.db that they do not know.
const (
	// DirName is the folder of the logs. Formats 3 to 7 only add to format 2, so they keep that folder, and no store
	// from format 2 on needs a conversion.
	DirName = "store-2.db"
	// FormatFile is an empty file beside that folder, which keeps the programs of earlier formats out. Its name carries
	// the version, where no damage can change it.
	FormatFile = "store-7.db"

	format3 = "store-3.db"
	format1 = "store-1.db"
)

// earlierFormatFiles had the place of FormatFile.
var earlierFormatFiles = []string{format3, "store-4.db", "store-5.db", "store-6.db"}

// ErrFormat1 says that data/ holds only a store of format 1. [Build] installs its conversion.
var ErrFormat1 = errors.New("the store is of format 1, and has not been converted")

// Unconverted reports whether [Open] would fail with [ErrFormat1].
func Unconverted(nodeDir string) bool {
	return errors.Is(checkFormat(filepath.Join(nodeDir, folder.DataDir)), ErrFormat1)
}

func checkFormat(data string) error {
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		if store, _ := filepath.Match("store-*.db", name); store && !slices.Contains(append([]string{format1, DirName, FormatFile}, earlierFormatFiles...), name) {
			return fmt.Errorf("%s is in a format that this program does not read: run the version that wrote it", filepath.Join(data, name))
		}
	}
	if exists(filepath.Join(data, format1)) && !exists(filepath.Join(data, DirName)) {
		return ErrFormat1
	}
	return nil
}

// hasFormatFile reports whether a program of format 3 or later has run on a data/.
func hasFormatFile(data string) bool {
	return len(formatFiles(data)) > 0
}

// formatFiles lists those that a data/ has, the earliest first.
func formatFiles(data string) []string {
	all := slices.Concat(earlierFormatFiles, []string{FormatFile})
	return slices.DeleteFunc(all, func(name string) bool { return !exists(filepath.Join(data, name)) })
}

// markFormat comes before anything of this format is written. It needs no block, and an inode only if there is no file
// of an earlier format to rename. A disk that has no inode left gives up a file that the node can make again.
func (f files) markFormat() error {
	data := filepath.Dir(f.dir)
	for _, name := range earlierFormatFiles {
		if earlier := filepath.Join(data, name); exists(earlier) {
			f.rename(earlier, filepath.Join(data, FormatFile)) // if that fails, both files stay
		}
	}
	err := f.touch(filepath.Join(data, FormatFile))
	for _, spare := range []string{filepath.Join(data, cacheDir), f.path(reserveFile)} {
		if full(err) {
			os.RemoveAll(spare)
			err = f.touch(filepath.Join(data, FormatFile))
		}
	}
	if err != nil {
		return err
	}
	return f.syncDir(data)
}
