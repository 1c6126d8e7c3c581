package folder

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mountID needs Linux 5.8.
func mountID(path string) uint64 {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &stat) != nil || stat.Mask&unix.STATX_MNT_ID == 0 {
		return 0
	}
	return stat.Mnt_id
}

func birth(path string) time.Time {
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return time.Time{}
	}
	return time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec))
}

// InMemory reports whether a folder is, or would be made, on a file system that a power cut erases.
func InMemory(dir string) bool {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err == unix.ENOENT && dir != filepath.Dir(dir) {
		return InMemory(filepath.Dir(dir))
	}
	return isMemory(&stat) || OverMemory(dir)
}

func isMemory(stat *unix.Statfs_t) bool {
	return uint32(stat.Type) == unix.TMPFS_MAGIC || uint32(stat.Type) == unix.RAMFS_MAGIC
}

// OverMemory reports whether a folder is, or would be made, on an overlay whose changes go to memory, as with a
// read-only root. An upper layer that is out of sight, as in a container, counts as a disk.
func OverMemory(dir string) bool {
	var stat, upper unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err == unix.ENOENT && dir != filepath.Dir(dir) {
		return OverMemory(filepath.Dir(dir))
	}
	if uint32(stat.Type) != unix.OVERLAYFS_SUPER_MAGIC {
		return false
	}
	id := mountID(dir)
	overlays, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter("overlay")) // a system may have no /proc
	for _, m := range overlays {
		for option := range strings.SplitSeq(m.VFSOptions, ",") {
			// An overlay reports the size of its upper layer.
			path, ok := strings.CutPrefix(option, "upperdir=")
			if ok && (id == 0 || id == uint64(m.ID)) && unix.Statfs(path, &upper) == nil && isMemory(&upper) && upper.Blocks == stat.Blocks {
				return true
			}
		}
	}
	return false
}

// SystemBoot does not believe a container that makes up an id, since the page cache outlives that.
func SystemBoot() string {
	const path = "/proc/sys/kernel/random/boot_id"
	var stat unix.Statfs_t
	if unix.Statfs(path, &stat) != nil || stat.Type != unix.PROC_SUPER_MAGIC {
		return ""
	}
	id, _ := os.ReadFile(path)
	return strings.TrimSpace(string(id))
}

func systemUptime() time.Duration {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // every Linux that runs Go has it
	return time.Duration(t.Nano())
}

// GaveUp reports whether a path is on a file system that has stopped writing after an error. What that shows may then
// be only in memory. One that its owner has mounted read-only is so in the options of the mount too.
func GaveUp(path string) bool {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return false
	}
	mounts, _ := mountinfo.GetMounts(mountinfo.ParentsFilter(path)) // a system may have no /proc
	id, top := mountID(path), new(mountinfo.Info)
	for _, m := range mounts {
		if uint64(m.ID) == id || id == 0 && len(m.Mountpoint) >= len(top.Mountpoint) {
			top = m
		}
	}
	return stoppedWriting(top.Options, top.VFSOptions)
}

// stoppedWriting takes the options of a mount and of its file system.
func stoppedWriting(ofMount, ofFileSystem string) bool {
	has := func(options, option string) bool { return slices.Contains(strings.Split(options, ","), option) }
	return has(ofFileSystem, "emergency_ro") || has(ofFileSystem, "ro") && has(ofMount, "rw")
}
