package udp

import (
	"net/netip"
	"testing"
	"time"
)

func TestADatagramIsDatedWhenItReachesTheMachine(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "0.0.0.0:0"} {
		s, port := open(t, address)
		self, arrived := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port), make(chan time.Time)
		go s.serve(func(burst []datagram) {
			for _, d := range burst {
				arrived <- d.arrived
			}
		})
		s.send(self, []byte{1})
		time.Sleep(100 * time.Millisecond) // the reader is held up, and the kernel has time to turn its stamps on
		s.send(self, []byte{2})
		time.Sleep(100 * time.Millisecond)
		read := time.Now()
		<-arrived
		if wait := read.Sub(<-arrived); wait < 50*time.Millisecond {
			t.Errorf("on %s it seems to have waited for %s", address, wait)
		}
	}
}

func TestAStepOfTheClockIsNoWait(t *testing.T) {
	now := time.Now()
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		if wait := waitSince(now.Add(step).Round(0), now.Add(-time.Second), now); wait != 0 {
			t.Errorf("a step of %s is taken for a wait of %s", step, wait)
		}
	}
}
