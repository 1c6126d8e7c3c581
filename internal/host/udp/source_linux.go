package udp

import (
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A host may have several addresses, and a NAT or firewall lets in only answers from the one that was dialled.
// So a socket that listens on all of them answers from the address at which it last heard that friend.
const (
	// sourceLife outlasts a few heartbeats. After it the kernel chooses again, since the routes may have changed.
	sourceLife = 10 * time.Second
	// maxSources bounds what strangers can make the node remember. A friend's next packet brings its entry back.
	maxSources = 1024
)

// A packetInfo is the control message IP_PKTINFO of ip(7), or IPV6_PKTINFO, which also serves IPv4 on a socket that
// speaks both. The one that came with a datagram sets the source of an answer.
type packetInfo struct {
	header unix.Cmsghdr
	data   [unix.SizeofInet6Pktinfo]byte
}

type source struct {
	info    packetInfo
	heardAt time.Time
}

// askForSources has the kernel say where each datagram arrived. One that refuses goes on choosing the source itself.
func (s *Socket) askForSources() {
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	if s.local.Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	if s.local.IsUnspecified() && unix.SetsockoptInt(int(s.fd), level, option, 1) == nil {
		s.sources = map[netip.AddrPort]source{}
	}
}

// heard notes where a burst arrived. Like send, it needs the owner's mutex.
func (s *Socket) heard(burst []datagram) {
	if s.sources == nil {
		return
	}
	if len(s.sources) > maxSources-len(burst) {
		clear(s.sources)
	}
	now := time.Now()
	for i, d := range burst {
		// The routes choose the interface: the way back need not be the way that it came.
		info := s.infos[i]
		if s.local.Is4() {
			(*unix.Inet4Pktinfo)(unsafe.Pointer(&info.data)).Ifindex = 0
		} else {
			(*unix.Inet6Pktinfo)(unsafe.Pointer(&info.data)).Ifindex = 0
		}
		s.sources[d.from] = source{info, now}
	}
}

// sourceFor is zero if it is for the kernel to choose the source.
func (s *Socket) sourceFor(to netip.AddrPort) packetInfo {
	if from, known := s.sources[to]; known && time.Since(from.heardAt) <= sourceLife {
		return from.info
	}
	return packetInfo{}
}
