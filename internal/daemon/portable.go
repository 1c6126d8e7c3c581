//go:build !linux

package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// This is the clock on the standard library alone. It may stand still while the machine sleeps.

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
