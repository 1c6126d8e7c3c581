//go:build linux

package udprelay

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"harborline.example/voltmesh/internal/lab/radio"
)

// A frame carries a node's packet between machines: the version, the run, the sender, the receiver, the packet.
const (
	frameVersion = 1
	frameHeader  = 1 + 8 + 4 + 4
)

// trunkBuffer holds tens of thousands of frames, because all that a machine gets waits in the one socket.
const trunkBuffer = 32 << 20

// TrunkConfig says how the nodes are spread over machines.
type TrunkConfig struct {
	Machines  []netip.AddrPort // where each machine's relay listens
	Index     int              // which of them this is
	MachineOf []int            // by node
	Run       uint64           // the same on all machines of one run, so that two runs never mix
}

// The trunk is the one socket that joins this relay to the others. A packet has had its link's delay before it
// is sent, so the real network's delay comes on top.
type trunk struct {
	TrunkConfig
	socket   int
	incoming map[[2]int]bool // the directions, by sender and receiver, that lead here from another machine
}

func openTrunk(config TrunkConfig, links []Link) (*trunk, error) {
	// Others may know this machine by an address that is not on it, so only a run on one machine binds its own.
	listen := config.Machines[config.Index]
	if slices.ContainsFunc(config.Machines, func(m netip.AddrPort) bool { return !m.Addr().IsLoopback() }) {
		listen = netip.AddrPortFrom(netip.IPv4Unspecified(), listen.Port())
	}
	socket, err := openSocket(listen, trunkBuffer)
	if err != nil {
		return nil, fmt.Errorf("listening as machine %d of the hosts file: %w", config.Index, err)
	}
	t := &trunk{TrunkConfig: config, socket: socket, incoming: map[[2]int]bool{}}
	for _, link := range links {
		for _, ends := range [2][2]int{{link.A, link.B}, {link.B, link.A}} {
			if t.MachineOf[ends[0]] != t.Index && t.MachineOf[ends[1]] == t.Index {
				t.incoming[ends] = true
			}
		}
	}
	return t, nil
}

func appendFrame(b []byte, run uint64, from, to int, packet []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, frameVersion), run)
	b = binary.BigEndian.AppendUint32(b, uint32(from))
	return append(binary.BigEndian.AppendUint32(b, uint32(to)), packet...)
}

func readFrame(b []byte, run uint64) (from, to int, packet []byte, ok bool) {
	if len(b) < frameHeader || b[0] != frameVersion || binary.BigEndian.Uint64(b[1:]) != run {
		return 0, 0, nil, false
	}
	return int(binary.BigEndian.Uint32(b[9:])), int(binary.BigEndian.Uint32(b[13:])), b[frameHeader:], true
}

func (t *trunk) send(from, to int, packet []byte) error {
	var buffer [frameHeader + radio.MTU]byte
	return sendTo(t.socket, appendFrame(buffer[:0], t.Run, from, to, packet), t.Machines[t.MachineOf[to]])
}
