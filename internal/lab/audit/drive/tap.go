package drive

import (
	"bytes"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// secret is in a body that crosses the tap.
const secret = "a body from standard input"

const tapMemory = 256 // packets

// A tap passes the packets between two of the hand's nodes, and looks for the secret in them.
type tap struct {
	*net.UDPConn
	packets, secrets atomic.Int64
	faulty           atomic.Bool // it puts a damaged copy ahead of each packet, and adds an old packet
	a                netip.AddrPort
	lossToA, lossToB atomic.Int32 // percent
}

func (t *tap) lose(toA, toB int32) {
	t.lossToA.Store(toA)
	t.lossToB.Store(toB)
}

func (t *tap) loses(to netip.AddrPort) bool {
	if to == t.a {
		return rand.Int32N(100) < t.lossToA.Load()
	}
	return rand.Int32N(100) < t.lossToB.Load()
}

func newTap(a, b netip.AddrPort) (*tap, error) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	t := &tap{UDPConn: conn, a: a}
	t.faulty.Store(true)
	go t.pass(map[netip.AddrPort]netip.AddrPort{a: b, b: a})
	return t, nil
}

// pass returns when the tap is closed. A packet that cannot be sent is lost, as on any link.
func (t *tap) pass(other map[netip.AddrPort]netip.AddrPort) {
	old, buffer := map[netip.AddrPort][][]byte{}, make([]byte, 1<<16)
	for {
		size, from, err := t.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		to, known := other[from]
		if !known || size == 0 || t.loses(to) {
			continue
		}
		packet := bytes.Clone(buffer[:size])
		if t.packets.Add(1); bytes.Contains(packet, []byte(secret)) {
			t.secrets.Add(1)
		}
		old[to] = append(old[to][max(0, len(old[to])-tapMemory):], packet)
		packets := [][]byte{packet}
		if t.faulty.Load() {
			buffer[rand.IntN(size)] ^= 1 << rand.IntN(8)
			packets = [][]byte{buffer[:size], packet}
			packets = slices.Insert(packets, rand.IntN(3), old[to][rand.IntN(len(old[to]))])
		}
		for _, p := range packets {
			_, _ = t.WriteToUDPAddrPort(p, to)
		}
	}
}
