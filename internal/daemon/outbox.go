package daemon

import (
	"errors"
	"time"

	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func (d *daemon) Outbox(after string, limit int) (waiting []mail.Waiting, cursor string, err error) {
	err = d.read(func(now time.Duration) error { waiting, cursor, err = d.node.Outbox(now, after, limit); return err })
	return waiting, cursor, err
}

func (d *daemon) Cancel(id string) (mail.Outcome, error) {
	return await(d, d.ended, func(now time.Duration, done func(mail.Outcome, error)) { d.node.Cancel(now, id, done) })
}

func (d *daemon) IDOf(offer mail.Offer) (id string, err error) {
	err = d.read(func(now time.Duration) error { id, err = d.node.IDOf(now, offer); return err })
	return id, err
}

func (d *daemon) GiveUp(friend identity.Name) error {
	return d.read(func(now time.Duration) error { return d.node.GiveUp(now, friend) })
}

// Drop takes a friend that was given up off the list. The node opens only after that, so it keeps trying.
func (h host) Drop(friend identity.Name) {
	d := h.d
	go func() {
		for told := false; !d.halted.Load(); told = true {
			err := folder.RemoveFriend(d.options.Dir, friend)
			if err == nil || errors.Is(err, folder.ErrNoFriend) {
				err = d.Reload()
			}
			if err == nil {
				d.log.Printf("%s is given up, and is no longer a friend", friend)
				return
			}
			if !told {
				d.log.Printf("%s is given up, but the node opens only once it is out of the settings: %v", friend, err)
			}
			time.Sleep(restartPause)
		}
	}()
}
