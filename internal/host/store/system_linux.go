package store

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"
)

func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		} else if err != unix.EINTR {
			return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
		}
	}
}

// dropCache makes the next reads of a synced file come from the disk.
func dropCache(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

func allocate(file *os.File, size int64) error { return unix.Fallocate(int(file.Fd()), 0, 0, size) }

// countingUnit is that of the numbers of blocks. FUSE and virtiofs may give a far larger Bsize.
func countingUnit(stat *unix.Statfs_t) int64 { return cmp.Or(int64(stat.Frsize), int64(stat.Bsize)) }

const directFlag = unix.O_DIRECT

// takesSectors reports whether a file can be written past the page cache, a sector at a time. Linux says so from 6.1 on.
func takesSectors(path string) bool {
	var stat unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_DIOALIGN, &stat) == nil && stat.Mask&unix.STATX_DIOALIGN != 0 &&
		stat.Dio_offset_align == sectorSize && stat.Dio_mem_align <= sectorSize
}

// errCorrupt is what ext4, XFS and F2FS say of a bad inode.
const errCorrupt = unix.EUCLEAN

// addWatermark allocates blocks past the end of the heads file. Any program that writes a copy over the file truncates
// it, which frees them. Changing its name, owner, mode or times does not.
func addWatermark(file *os.File) error { return allocateAhead(file, headsSize+watermarkSize) }

const ubifsMagic = 0x24051905

// identify trusts only the file systems that are known to keep inode numbers. FAT, overlays and most of FUSE make them
// up at each mount. A number alone is not enough, as a new file often gets that of one just removed.
func identify(path string) (id fileID) {
	var system unix.Statfs_t
	var stat unix.Stat_t
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &stat) != nil {
		return id
	}
	switch uint32(system.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, ubifsMagic:
	default:
		return id
	}
	id.inode = stat.Ino
	var more unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &more) == nil && more.Mask&unix.STATX_BTIME != 0 {
		id.born = uint64(more.Btime.Sec)*1e9 + uint64(more.Btime.Nsec)
	}
	return id
}
