package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/apps/mute"
)

// muted needs the daemon's mutex.
func (d desk) muted() mute.List { return mute.List{Node: d.node, Tray: d.Tray} }

// The methods below are [api.Muting].

func (d desk) Muted() (names []string, err error) {
	err = d.read(func(now time.Duration) error { names, err = d.muted().Names(now); return err })
	return names, err
}

func (d desk) Mute(name string) error   { return d.changeMuted(mute.List.Add, name) }
func (d desk) Unmute(name string) error { return d.changeMuted(mute.List.Remove, name) }

func (d desk) changeMuted(change func(mute.List, time.Duration, string, func(error)), name string) error {
	return d.change(func(now time.Duration, done func(error)) {
		if d.Tray.Personal() {
			if err := d.present(now); err != nil {
				done(err)
				return
			}
		}
		change(d.muted(), now, name, done)
		d.pages.shelf.Retell(d.Tray)
	})
}
