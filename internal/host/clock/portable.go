//go:build !linux

package clock

import (
	"time"

	"harborline.example/voltmesh/internal/wire"
)

// This is the clock on the standard library alone. It may stand still while the machine sleeps.

func SlackenTimers() {}

type Clock struct {
	origin time.Time
	alarm  *time.Timer
	closed chan struct{}
}

func New() (*Clock, error) {
	return &Clock{time.Now(), time.NewTimer(wire.Never), make(chan struct{})}, nil
}

func (c *Clock) Now() time.Duration        { return time.Since(c.origin) }
func (c *Clock) SetAlarm(at time.Duration) { c.alarm.Reset(at - c.Now()) }
func (c *Clock) Close()                    { close(c.closed) }

func (c *Clock) Serve(ring func()) error {
	for {
		select {
		case <-c.alarm.C:
			ring()
		case <-c.closed:
			return nil
		}
	}
}

// Uptime is known only on Linux, like the system's boot.
func (c *Clock) Uptime() time.Duration { return 0 }
