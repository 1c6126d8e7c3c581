package drive

import (
	"fmt"
	"io"
	"net"
)

// ports keeps nodes' ports from the labs and clients beside them, before a node starts and while it is dead.
// Each is held on 127.0.0.1, so the kernel gives it to nobody who asks for a free one, and the node listens on 127.0.0.2.
type ports []io.Closer

// reserve returns a UDP and a TCP address that stay free for one node until release.
func (p *ports) reserve() (udp, tcp string, err error) {
	packets, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	*p = append(*p, packets)
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return "", "", err
	}
	*p = append(*p, listener)
	const host = "127.0.0.2:"
	return fmt.Sprint(host, packets.LocalAddr().(*net.UDPAddr).Port), fmt.Sprint(host, listener.Addr().(*net.TCPAddr).Port), nil
}

func (p ports) release() {
	for _, held := range p {
		held.Close()
	}
}
