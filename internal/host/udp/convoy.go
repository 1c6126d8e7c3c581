package udp

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// A burst of so many datagrams shows that the node is busy. A quiet one sends each packet at once.
	busyBurst = 4
	// longestConvoy keeps packets of maxDatagram bytes within the kernel's limits of 64 packets and 64 KiB.
	longestConvoy = 32
)

// A convoy is packets for one address that go down the kernel's stack as one, and are cut apart at its end.
// All but the last have the same size.
type convoy struct {
	open    bool // packets may wait for Flush
	to      netip.AddrPort
	size    int
	packets []byte
}

func (t *convoy) takes(to netip.AddrPort, size int) bool {
	return len(t.packets) > 0 && t.to == to && size <= t.size && len(t.packets)%t.size == 0 && len(t.packets) < longestConvoy*t.size
}

// hold adds a packet to the convoy, which first leaves if the packet does not fit.
func (b *Bind) hold(now time.Duration, to netip.AddrPort, packet []byte) {
	t := &b.convoy
	if !t.takes(to, len(packet)) {
		b.depart(now)
		t.to, t.size = to, len(packet)
	}
	t.packets = append(t.packets, packet...)
}

// depart sends the packets one by one if the system refuses the convoy, so that each failure is counted as usual.
func (b *Bind) depart(now time.Duration) {
	t, s := &b.convoy, b.socket
	if len(t.packets) > t.size && !s.retired && s.sendConvoy(t.to, t.packets, t.size) {
		delete(b.unsent.latest, t.to)
	} else if len(t.packets) > 0 {
		for packet := range slices.Chunk(t.packets, t.size) {
			b.send(now, s, t.to, packet)
		}
	}
	t.packets = t.packets[:0]
}

// Flush must follow the answers to each Deliver, before the mutex is given up.
func (b *Bind) Flush(now time.Duration) {
	b.depart(now)
	b.convoy.open = false
}
