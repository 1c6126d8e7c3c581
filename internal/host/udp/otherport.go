package udp

import (
	"context"
	"net"
	"net/netip"
	"time"

	"harborline.example/voltmesh/internal/mesh/link"
)

// A NAT or firewall can hold a wrong entry for the node's port, for as long as its dials refresh that. So links that
// stay down are dialled from a second port too, and a friend who answers only there is spoken to from there.
const (
	// otherPortLife outlasts a link's heartbeats and dials. A port on which nothing has been heard for that long is replaced.
	otherPortLife = 30 * time.Second
	// maxOtherPortFriends bounds the addresses that are remembered. They come only from friends and the settings.
	maxOtherPortFriends = 2048
)

type otherPort struct {
	socket  *Socket
	usedAt  time.Duration // when it was opened, or last heard a friend
	friends map[netip.AddrPort]heardAt
}

// heardAt says when each port last heard from an address, or has 0.
type heardAt struct{ usual, other time.Duration }

func (o *otherPort) note(now time.Duration, s *Socket, from netip.AddrPort) {
	heard, dialled := o.friends[from]
	switch {
	case !dialled:
		return
	case s == o.socket:
		heard.other, o.usedAt = now, now
	default:
		heard.usual = now
	}
	o.friends[from] = heard
}

// socketFor prefers the usual port, if that has heard the address lately too.
func (b *Bind) socketFor(now time.Duration, to netip.AddrPort) *Socket {
	lately := max(0, now-otherPortLife/2)
	if heard := b.other.friends[to]; heard.other > lately && heard.usual <= lately {
		return b.other.socket
	}
	return b.socket
}

// SendFromOtherPort drops the packet if there is no port to be had. The link tries again.
func (b *Bind) SendFromOtherPort(now time.Duration, friend link.Endpoint, packet []byte) {
	to := Address(friend)
	if b.other.socket == nil || now-b.other.usedAt > otherPortLife || len(b.other.friends) >= maxOtherPortFriends {
		b.other.close()
		s, err := Listen(context.Background(), net.ListenConfig{}, netip.AddrPortFrom(b.socket.local, 0).String())
		if err != nil {
			return
		}
		b.other = otherPort{s, now, map[netip.AddrPort]heardAt{}}
		go b.read(s) // it ends with the socket
	}
	if _, known := b.other.friends[to]; !known {
		b.other.friends[to] = heardAt{}
	}
	b.send(now, b.other.socket, to, packet)
}

// close does not wait for the socket's reader, which may be waiting for the mutex.
func (o *otherPort) close() {
	if o.socket != nil {
		go o.socket.Close()
	}
	*o = otherPort{}
}
