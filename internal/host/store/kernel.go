package store

import (
	"os"
	"strings"

	"harborline.example/voltmesh/internal/host/folder"
)

// The name of an empty file says in which boot of the system the store was last written. After another boot the page
// cache has nothing of it that is not on the disk.
const kernelPrefix = "written-in-"

// systemBoot is replaced by tests. It is empty if the system does not say.
var systemBoot = folder.SystemBoot

// kernelSigns returns the names of such files, of which there is normally one.
func (f files) kernelSigns() (names []string, _ error) {
	entries, err := os.ReadDir(f.dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), kernelPrefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// writtenBeforeBoot is false if that is not known. It asks for this boot's sign by name, as a Btrfs that has given up lists
// a folder as it was at its last commit.
func (f files) writtenBeforeBoot() bool {
	names, err := f.kernelSigns()
	boot := systemBoot()
	return err == nil && boot != "" && len(names) == 1 && !exists(f.path(kernelPrefix+boot))
}

// noteBoot comes before the first write. A disk with no inode for the sign goes without.
func (f files) noteBoot() error {
	names, err := f.kernelSigns()
	if err != nil {
		return err
	}
	boot := systemBoot()
	for _, name := range names {
		if name != kernelPrefix+boot {
			if err := f.remove(f.path(name)); err != nil {
				return err
			}
		}
	}
	if boot != "" {
		if err := f.touch(f.path(kernelPrefix + boot)); err != nil && !full(err) {
			return err
		}
	}
	return nil
}
