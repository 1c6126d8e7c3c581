package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// awaitReader returns once all that was written to a pipe or socket has been read. No event says so, and it asks.
func awaitReader(pipe *os.File, socket bool) error {
	fd, request := int(pipe.Fd()), uint(unix.TIOCINQ) // FIONREAD, which either end of a pipe answers
	if socket {
		request = unix.SIOCOUTQ
		if family, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); family != unix.AF_UNIX {
			return errors.New("cannot tell what a reader across a network has taken: use --exec")
		}
	}
	gone := func() bool {
		events := []unix.PollFd{{Fd: int32(fd)}}
		unix.Poll(events, 0) // one that was interrupted reports nothing
		return events[0].Revents&unix.POLLERR != 0
	}
	for start := time.Now(); ; time.Sleep(min(time.Since(start)/4, 50*time.Millisecond)) {
		wasGone := gone() // asked first, since a reader may take everything and then go
		unread, err := unix.IoctlGetUint32(fd, request)
		switch {
		case err != nil:
			return fmt.Errorf("cannot tell what the pipe's reader has taken (%w): use --exec", err)
		case unread > 0 && wasGone, socket && gone(): // a socket drops what was not read, and only then has an error
			return errors.New("the pipe's reader has gone: what it did not read stays in the inbox")
		case unread == 0:
			return nil
		}
	}
}

// namelessFile is in memory, so it needs no room on a disk and leaves no mail there.
func namelessFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("message", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), "message"), err
}
