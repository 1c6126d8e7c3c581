package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A control has room for the control messages that come with a datagram.
type control struct {
	_ unix.Cmsghdr // for its alignment
	_ unix.Timespec
	_ packetInfo
}

// askForArrivals has the kernel say when each datagram reached the machine, so that a wait for the processor is not
// taken for a longer link. With one that refuses, only the links' own guesses tell the two apart.
func (s *Socket) askForArrivals() {
	unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// read takes the first length bytes. Either result is zero if the kernel did not give it.
func (c *control) read(length int) (arrived time.Time, info packetInfo) {
	rest := unsafe.Slice((*byte)(unsafe.Pointer(c)), length)
	for len(rest) >= unix.SizeofCmsghdr {
		header, data, after, err := unix.ParseOneSocketControlMessage(rest)
		switch {
		case err != nil:
			return arrived, info
		case header.Level != unix.SOL_SOCKET:
			info.header = header
			copy(info.data[:], data)
		case header.Type == unix.SCM_TIMESTAMPNS && len(data) == int(unsafe.Sizeof(unix.Timespec{})):
			arrived = time.Unix((*unix.Timespec)(unsafe.Pointer(&data[0])).Unix())
		}
		rest = after
	}
	return arrived, info
}

// waitSince is how long a datagram has waited. The kernel gives the time of day, which may have been set meanwhile.
// But no datagram has waited since before the socket was last found empty.
func waitSince(arrived, emptyAt, now time.Time) time.Duration {
	if wait := now.Sub(arrived); wait > 0 && wait <= now.Sub(emptyAt) {
		return wait
	}
	return 0
}
