package folder

import (
	"os"

	"golang.org/x/sys/unix"
)

// markAlone marks a directory for as long as it is open, unless another has. The mark is a record lock, which is apart
// from the lock of an edit. A directory takes only shared ones, so the question is whether another kind would be kept out.
func markAlone(dir *os.File) bool {
	other := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(dir.Fd(), unix.F_OFD_GETLK, &other) == nil && other.Type != unix.F_UNLCK {
		return false
	}
	unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}) // without it, the key's lock does
	return true
}
