package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// On ext4 a file of over four extents lists them in a block of its own. With no journal, that block and the inode reach the
// disk apart, and after a power cut between the two e2fsck drops extents that were synced long before. A segment that grows
// in steps gets an extent for each. So on such a disk it takes the rest of its blocks at once.

// lacksJournal errs on the side of yes for ext4. It is about the disk on which dir is, or will be made.
func lacksJournal(dir string) bool {
	var system unix.Statfs_t
	var stat unix.Stat_t
	if unix.Statfs(dir, &system) != nil || unix.Stat(dir, &stat) != nil {
		return dir != filepath.Dir(dir) && lacksJournal(filepath.Dir(dir))
	}
	if uint32(system.Type) != unix.EXT4_SUPER_MAGIC {
		return false
	}
	device, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(uint64(stat.Dev)), unix.Minor(uint64(stat.Dev))))
	task, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
	return err != nil || bytes.HasPrefix(task, []byte("<none>"))
}

// allocateAhead gives a file blocks up to a size, and leaves its length.
func allocateAhead(file *os.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size)
}
