package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendConvoy uses UDP_SEGMENT of udp(7). It reports whether all was sent, or else nothing.
func (s *Socket) sendConvoy(to netip.AddrPort, packets []byte, size int) bool {
	if !s.takesConvoys || !s.Reaches(to.Addr()) {
		return false
	}
	var control struct {
		header unix.Cmsghdr
		size   uint16
		_      [unsafe.Alignof(uintptr(0)) - 2]byte
		source packetInfo
	}
	control.header.Level, control.header.Type, control.size = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(size)
	control.header.SetLen(unix.CmsgLen(2))
	control.source = s.sourceFor(to)
	errno := s.sendMessage(to, packets, unsafe.Pointer(&control), unix.CmsgSpace(2)+int(control.source.header.Len))
	s.takesConvoys = errno != unix.EIO // some kernels need an interface that does checksums
	return errno == 0
}

// askForConvoys finds out whether the kernel knows the option. One that does not would send a single long datagram.
func (s *Socket) askForConvoys() {
	_, err := unix.GetsockoptInt(int(s.fd), unix.SOL_UDP, unix.UDP_SEGMENT)
	s.takesConvoys = err == nil
}
