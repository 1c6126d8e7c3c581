package inet

import (
	"net"
	"net/netip"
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

func TestTheOwnSubnetIsTheHouseExceptOutsideARouter(t *testing.T) {
	for _, c := range []struct {
		other, caller string
		want          bool
	}{
		{"127.0.0.1", "100.64.1.50", true},
		{"fd00::1", "100.64.1.50", true},
		{"127.0.0.1", "100.64.2.50", false},
		{"203.0.113.1", "203.0.113.9", false},
		{"192.168.1.1", "100.64.1.50", false},
	} {
		networks := func() (all []net.Addr, _ error) {
			for _, ip := range []string{"100.64.1.2", c.other} {
				all = append(all, &net.IPNet{IP: net.ParseIP(ip), Mask: net.CIDRMask(24, 32)})
			}
			return all, nil
		}
		if inHouse(netip.MustParseAddr("100.64.1.2"), netip.MustParseAddr(c.caller), networks) != c.want {
			t.Errorf("%+v", c)
		}
	}
}
