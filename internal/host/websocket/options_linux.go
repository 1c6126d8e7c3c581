package websocket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// The kernel takes a longest wait only within these bounds.
	leastWaitMs, mostWaitMs = 1000, 120_000
	roundTripsPerWait       = 4
)

// limitBackOff ignores errors. Kernels before 6.15 know only the first option, which keeps six waits from growing while
// few packets are in flight.
func limitBackOff(conn *net.TCPConn) {
	control(conn, func(fd int) {
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, min(max(leastWaitMs, roundTripsPerWait*int(info.Rtt/1000)), mostWaitMs))
		}
	})
}

// awaitRequests has the kernel keep a connection back until it has bytes, or for a second. A friend's then needs a
// stranger's place only while it is answered, which is too short for a flood to push it out.
func awaitRequests(listener net.Listener) {
	if socket, ok := listener.(syscall.Conn); ok {
		control(socket, func(fd int) { unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1) })
	}
}

func control(socket syscall.Conn, do func(fd int)) {
	if raw, err := socket.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { do(int(fd)) })
	}
}
