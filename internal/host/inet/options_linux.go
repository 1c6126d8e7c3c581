package inet

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// takeBothKinds lets an IPv6 socket speak IPv4 too.
func takeBothKinds(_, _ string, raw syscall.RawConn) (err error) {
	failure := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0) })
	return cmp.Or(failure, err)
}

// BindInAdvance lets a socket take an address that no interface has yet. The option holds for IPv6 too.
func BindInAdvance(_, _ string, raw syscall.RawConn) error {
	// If it is refused, the bind fails as before, and is tried again.
	return raw.Control(func(fd uintptr) { unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) })
}

// limitSegments ignores a refusal, since most paths work without it.
func limitSegments(fd uintptr) {
	unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, longestSegment)
}
