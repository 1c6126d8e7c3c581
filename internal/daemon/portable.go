//go:build !linux

package daemon

import (
	"errors"
	"net/netip"
	"syscall"
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// This is the socket and the clock on the standard library alone. The clock may stand still while the machine sleeps.

type platformSocket struct{}

func (s *socket) prepare() error { return nil }

func (s *socket) heard([]datagram) {}

func (s *socket) send(to netip.AddrPort, packet []byte) error {
	if !s.reaches(to.Addr()) {
		return errOtherFamily
	}
	_, err := s.conn.WriteToUDPAddrPort(packet, to)
	return err
}

func (s *socket) serve(handle func([]datagram)) error {
	buffer, burst := make([]byte, maxDatagram), make([]datagram, 1)
	for {
		n, from, err := s.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return err
		}
		burst[0] = datagram{unmap(from), buffer[:n], time.Now()}
		handle(burst)
	}
}

func slackenTimers() {}

type clock struct {
	origin time.Time
	alarm  *time.Timer
	closed chan struct{}
}

func newClock() (*clock, error) {
	return &clock{time.Now(), time.NewTimer(wire.Never), make(chan struct{})}, nil
}

func (c *clock) now() time.Duration        { return time.Since(c.origin) }
func (c *clock) setAlarm(at time.Duration) { c.alarm.Reset(at - c.now()) }
func (c *clock) close()                    { close(c.closed) }

func (c *clock) serve(ring func()) error {
	for {
		select {
		case <-c.alarm.C:
			ring()
		case <-c.closed:
			return nil
		}
	}
}

// takeBothKinds leaves that to package net here.
func takeBothKinds(_, _ string, _ syscall.RawConn) error { return errors.ErrUnsupported }

// bindInAdvance does nothing here, so the node waits for its address.
func bindInAdvance(_, _ string, _ syscall.RawConn) error { return nil }
