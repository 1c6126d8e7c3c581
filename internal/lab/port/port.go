// Package port finds ports that stay free while the process that listens on them is dead.
//
// They are below those that Linux hands out, so no connection takes one by chance. Labs and tests that run side by
// side keep out of each other's way by a claim, which ends with its process.
package port

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// A lab that is killed loses its claim until it rejoins, so tests, which take many ports, have a range of their own.
const (
	firstForTests = 10000
	firstForLabs  = 20000
	rangeSize     = 10000
)

// barred is the one port of those ranges that browsers refuse.
const barred = 10080

// ForLab returns a port that is free for both UDP and TCP, and the claim to it.
func ForLab() (uint16, io.Closer, error) { return claim(firstForLabs) }

// held keeps the claims from the garbage collector, which would close them.
var held sync.Map

// ForTest returns an address on loopback that is free for both UDP and TCP until the process ends.
func ForTest() netip.AddrPort {
	port, c, err := claim(firstForTests)
	if err != nil {
		panic(err)
	}
	held.Store(port, c)
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)
}

func claim(first int) (_ uint16, c io.Closer, err error) {
	for _, i := range rand.Perm(rangeSize) {
		if first+i == barred {
			continue
		}
		if c, err = net.ListenPacket("unixgram", fmt.Sprint("@voltmesh-port-", first+i)); err != nil {
			continue
		}
		if err = probe(fmt.Sprint(":", first+i)); err == nil {
			return uint16(first + i), c, nil
		}
		c.Close()
	}
	return 0, nil, fmt.Errorf("no port is free: %w", err)
}

// probe holds off forks: a child would keep the sockets, and so the port, until it has started its program.
func probe(address string) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp4", address)
	if err != nil {
		return err
	}
	udp, err := net.ListenPacket("udp4", address)
	if err == nil {
		err = udp.Close()
	}
	return errors.Join(err, tcp.Close())
}
