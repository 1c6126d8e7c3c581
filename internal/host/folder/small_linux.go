package folder

import (
	"os"

	"golang.org/x/sys/unix"
)

// setAside gives a file room to grow. It fails only for want of that, since not all file systems can.
func setAside(file *os.File, room int64) error {
	if room == 0 {
		return nil
	}
	switch err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, room); err {
	case unix.EINTR:
		return setAside(file, room)
	case unix.ENOSPC, unix.EDQUOT:
		return err
	}
	return nil
}

func swapNames(a, b string) error {
	return unix.Renameat2(unix.AT_FDCWD, a, unix.AT_FDCWD, b, unix.RENAME_EXCHANGE)
}
