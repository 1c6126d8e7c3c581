package store

import (
	"errors"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const zfsMagic = 0x2fc12fc1

// copiesOnWrite reports whether a file system needs free blocks even to write over those that a file has.
func copiesOnWrite(dir string) bool {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil { // the folder may have yet to be made
		return errors.Is(err, unix.ENOENT) && dir != filepath.Dir(dir) && copiesOnWrite(filepath.Dir(dir))
	}
	switch uint32(system.Type) {
	case unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, unix.NILFS_SUPER_MAGIC, zfsMagic:
		return true
	}
	return false
}
