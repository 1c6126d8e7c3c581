package drive

import (
	"io"
	"net"
	"testing"
)

func TestAReservedPortIsFreeForItsNodeAlone(t *testing.T) {
	var p ports
	udp, tcp, err := p.reserve()
	if err != nil {
		t.Fatal(err)
	}
	defer p.release()
	for _, c := range []struct {
		address string
		listen  func(string) (io.Closer, error)
	}{
		{udp, func(at string) (io.Closer, error) { return net.ListenPacket("udp4", at) }},
		{tcp, func(at string) (io.Closer, error) { return net.Listen("tcp4", at) }},
	} {
		_, port, _ := net.SplitHostPort(c.address)
		for range 2 { // a start and a restart
			if lab, err := c.listen("127.0.0.1:" + port); err == nil {
				lab.Close()
				t.Errorf("a lab could take the port of %s", c.address)
			}
			node, err := c.listen(c.address)
			if err != nil {
				t.Fatal(err)
			}
			node.Close()
		}
	}
}
