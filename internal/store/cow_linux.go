package store

import "golang.org/x/sys/unix"

const zfsMagic = 0x2fc12fc1

// copiesOnWrite reports whether a file system needs free blocks even to write over those that a file has.
func copiesOnWrite(dir string) bool {
	var system unix.Statfs_t
	if unix.Statfs(dir, &system) != nil {
		return false
	}
	switch uint32(system.Type) {
	case unix.BTRFS_SUPER_MAGIC, unix.BCACHEFS_SUPER_MAGIC, unix.NILFS_SUPER_MAGIC, zfsMagic:
		return true
	}
	return false
}
