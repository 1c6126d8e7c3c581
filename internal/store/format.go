package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/folder"
)

// The programs of every format refuse a data/ with a store-*.db that they do not know.
const (
	// DirName is the folder of the logs. Format 3 only adds to format 2, so it keeps that folder, and a store of format 2
	// needs no conversion.
	DirName = "store-2.db"
	// FormatFile is an empty file beside that folder, which keeps the programs of earlier formats out. Its name carries
	// the version, where no damage can change it.
	FormatFile = "store-3.db"

	format1 = "store-1.db"
)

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
		if store, _ := filepath.Match("store-*.db", name); store && name != DirName && name != FormatFile && name != format1 {
			return fmt.Errorf("%s is in a format that this program does not read: run the version that wrote it", filepath.Join(data, name))
		}
	}
	if exists(filepath.Join(data, format1)) && !exists(filepath.Join(data, DirName)) {
		return ErrFormat1
	}
	return nil
}

// markFormat comes before anything of format 3 is written. It needs one inode and no block. A disk that has no inode
// left gives up a file that the node can make again.
func (f files) markFormat() error {
	data := filepath.Dir(f.dir)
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
