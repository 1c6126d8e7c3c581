//go:build linux

package udprelay

import (
	"encoding/binary"
	"errors"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/lab/radio"
)

const longestBurst = 8

// openSocket binds a socket that never blocks, and stamps what it receives with the time.
func openSocket(at netip.AddrPort, buffer int) (int, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	err = errors.Join(
		setBuffer(socket, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, buffer),
		setBuffer(socket, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, buffer),
		unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.Bind(socket, &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}))
	if err != nil {
		unix.Close(socket)
	}
	return socket, err
}

// setBuffer sizes one of a socket's buffers. A privileged lab gets that size, and any other as much of it as the
// system's limit allows, which is often a few hundred packets.
func setBuffer(socket, privileged, plain, size int) error {
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, privileged, size) == nil {
		return nil
	}
	return unix.SetsockoptInt(socket, unix.SOL_SOCKET, plain, size)
}

func sendTo(socket int, packet []byte, to netip.AddrPort) error {
	name := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&name.Port))[:], to.Port())
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(socket), uintptr(unsafe.Pointer(unsafe.SliceData(packet))),
		uintptr(len(packet)), 0, uintptr(unsafe.Pointer(&name)), unix.SizeofSockaddrInet4)
	if errno != 0 {
		return errno
	}
	return nil
}

// An inbox is what recvmmsg fills in. It must not move after prepare.
type inbox struct {
	headers [longestBurst]struct {
		unix.Msghdr
		size uint32
	}
	datagrams [longestBurst]datagram
}

type datagram struct {
	packet []byte
	source unix.RawSockaddrInet4
	stamp  struct {
		unix.Cmsghdr
		unix.Timespec
	}
	vector unix.Iovec
	buffer [frameHeader + radio.MTU]byte // longer than any payload that fits, so that a truncated one is still oversize
}

func (in *inbox) prepare() {
	for i := range in.datagrams {
		d := &in.datagrams[i]
		d.vector.Base = &d.buffer[0]
		d.vector.SetLen(len(d.buffer))
		in.headers[i].Msghdr = unix.Msghdr{
			Name: (*byte)(unsafe.Pointer(&d.source)), Namelen: unix.SizeofSockaddrInet4,
			Iov: &d.vector, Iovlen: 1,
			Control: (*byte)(unsafe.Pointer(&d.stamp)),
		}
		in.headers[i].SetControllen(int(unsafe.Sizeof(d.stamp)))
	}
}

// read returns what waits in a socket, up to longestBurst. That is valid until the next call.
func (in *inbox) read(socket int) []datagram {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(socket), uintptr(unsafe.Pointer(&in.headers)), longestBurst, 0, 0, 0)
	if errno != 0 {
		return nil
	}
	for i := range n {
		d := &in.datagrams[i]
		d.packet = d.buffer[:in.headers[i].size]
		in.headers[i].SetControllen(int(unsafe.Sizeof(d.stamp)))
	}
	return in.datagrams[:n]
}
