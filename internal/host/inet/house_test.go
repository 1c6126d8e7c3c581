package inet

import (
	"net"
	"testing"
)

// A queue is a listener with callers that wait.
type queue struct {
	net.Listener
	address string
	callers []string
}

type caller struct {
	net.Conn
	from string
}

func tcp(host string) net.Addr { return &net.TCPAddr{IP: net.ParseIP(host)} }

func (q *queue) Addr() net.Addr       { return tcp(q.address) }
func (c caller) RemoteAddr() net.Addr { return tcp(c.from) }
func (caller) LocalAddr() net.Addr    { return tcp("2001:db8:0:1::1") }
func (caller) Close() error           { return nil }

func (q *queue) Accept() (net.Conn, error) {
	next := caller{from: q.callers[0]}
	q.callers = q.callers[1:]
	return next, nil
}

func TestOnlyTheHouseIsAnsweredUnlessAnAddressIsNamed(t *testing.T) {
	outside := []string{"203.0.113.9", "100.64.0.9", "2001:db8:0:2::9"}
	for _, inside := range []string{"127.0.0.1", "192.168.1.9", "fe80::9", "fd00::9", "2001:db8:0:1::9"} {
		for address, want := range map[string]string{"::": inside, "0.0.0.0": inside, "203.0.113.1": outside[0]} {
			if got, _ := ForHouse(&queue{address: address, callers: append(outside, inside)}).Accept(); got.(caller).from != want {
				t.Errorf("on %s, it answered %s before %s", address, got.(caller).from, want)
			}
		}
	}
}
