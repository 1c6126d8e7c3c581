//go:build !linux

package folder

import "golang.org/x/sys/unix"

// These locks end with the process that took them.
const setLock, getLock = unix.F_SETLK, unix.F_GETLK
