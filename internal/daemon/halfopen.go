package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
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
	holder := mail.Person{Name: string(name), Tray: folder.LastHolder(d.options.Dir, name)}
	return d.change(func(now time.Duration, done func(error)) { d.pages.shelf.RenewHolder(now, holder, done) })
}

func (d *daemon) KeyStamp() (stamp string, err error) {
	err = d.read(func(now time.Duration) error { stamp, err = d.node.KeyStamp(now); return err })
	return stamp, err
}
