package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
)

// noteHalfOpen comes at both ends of an event, since the node may open half or become whole during one.
func (d *daemon) noteHalfOpen() {
	if d.node != nil && d.node.HalfOpen() {
		d.halfOpenEvents.Add(1)
	}
	d.pausing.Store(d.node != nil && d.node.Pausing())
}

func (d *daemon) Pausing() bool { return d.pausing.Load() }

func (d *daemon) HalfOpenEvents() uint64 { return d.halfOpenEvents.Load() }

func (d *daemon) RenewPerson(name identity.Name) error {
	return d.change(func(now time.Duration, done func(error)) { d.node.People().Renew(now, string(name), done) })
}

func (d *daemon) KeyStamp() (stamp string, err error) {
	err = d.read(func(now time.Duration) error { stamp, err = d.node.KeyStamp(now); return err })
	return stamp, err
}
