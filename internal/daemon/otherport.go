package daemon

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// A NAT or firewall can hold a wrong entry for the node's port, for as long as its dials refresh that. So links that
// stay down are dialled from a second port too, and a friend who answers only there is spoken to from there.
const (
	// otherPortLife outlasts a link's heartbeats and dials. A port on which nothing has been heard for that long is replaced.
	otherPortLife = 30 * time.Second
	// maxOtherPortFriends bounds the addresses that are remembered. They come only from friends and the settings.
	maxOtherPortFriends = 2048
)

// An otherPort needs the daemon's mutex.
type otherPort struct {
	*socket
	usedAt  time.Duration // when it was opened, or last heard a friend
	friends map[netip.AddrPort]heardAt
}

// heardAt says when each port last heard from an address, or has 0.
type heardAt struct{ usual, other time.Duration }

// serveSocket ends only with the socket. No other error of a read is known to last.
func (d *daemon) serveSocket(s *socket) {
	for {
		err := s.serve(func(burst []datagram) { d.receive(s, burst) })
		if errors.Is(err, net.ErrClosed) {
			return
		}
		d.log.Printf("%v; going on", err)
		time.Sleep(socketPause)
	}
}

func (o *otherPort) note(now time.Duration, s *socket, from netip.AddrPort) {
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
func (d *daemon) socketFor(to netip.AddrPort) *socket {
	lately := max(0, d.now-otherPortLife/2)
	if heard := d.other.friends[to]; heard.other > lately && heard.usual <= lately {
		return d.other.socket
	}
	return d.socket
}

// sendFromOtherPort drops the packet if there is no port to be had. The link tries again.
func (d *daemon) sendFromOtherPort(to netip.AddrPort, packet []byte) {
	if d.other.socket == nil || d.now-d.other.usedAt > otherPortLife || len(d.other.friends) >= maxOtherPortFriends {
		d.other.close()
		s, err := listen(context.Background(), net.ListenConfig{}, netip.AddrPortFrom(d.socket.local, 0).String())
		if err != nil {
			return
		}
		d.other = otherPort{s, d.now, map[netip.AddrPort]heardAt{}}
		go d.serveSocket(s) // it ends with the socket
	}
	if _, known := d.other.friends[to]; !known {
		d.other.friends[to] = heardAt{}
	}
	d.send(d.other.socket, to, packet)
}

// close does not wait for the socket's reader, which may be waiting for the mutex.
func (o *otherPort) close() {
	if o.socket != nil {
		go o.socket.Close()
	}
	*o = otherPort{}
}
