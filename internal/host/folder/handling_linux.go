package folder

import "golang.org/x/sys/unix"

// These locks belong to the open file. So a child inherits them, and they outlast another reading of the same file.
const setLock, getLock = unix.F_OFD_SETLK, unix.F_OFD_GETLK
