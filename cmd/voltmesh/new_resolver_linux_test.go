package main

import (
	"testing"
	"time"

	"harborline.example/voltmesh/internal/long"
)

// A look-up that is under way keeps the servers, and the hosts file, that it began with.
func TestNetworkLooksUpAgainWhileOldNameServersAreSilent(t *testing.T) {
	long.Test(t)
	t.Parallel()
	left, right := newHost(t), newHost(t)
	cable("wire", left, "192.0.2.1/24", right, "192.0.2.2/24")
	left.shell(`printf 'nameserver 127.0.0.2\nnameserver 127.0.0.3\nsearch lan\n' >/etc/resolv.conf`)
	left.listenUDP("127.0.0.2:53")
	left.listenUDP("127.0.0.3:53")
	a, _ := residents(left, right, "b.test:7117")
	time.Sleep(time.Second)
	left.name("192.0.2.2 b.test")
	for began := time.Now(); !a.status().Friends[0].Up; time.Sleep(time.Second) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("the link is still down, 30 s after the name began to resolve")
		}
	}
}
