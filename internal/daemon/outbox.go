package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func (d desk) Outbox(after string, limit int) (waiting []mail.Waiting, cursor string, err error) {
	err = d.read(func(now time.Duration) error {
		if d.Tray.Personal() {
			waiting, cursor, err = d.node.Tray(d.Tray).Outbox(now, after, limit)
			return err
		}
		waiting, cursor, err = sift(d, now, after, limit, d.node.Outbox, func(w mail.Waiting) string { return w.ID })
		return err
	})
	return waiting, cursor, err
}

func (d desk) Cancel(id string) (mail.Outcome, error) {
	return await(d.daemon, d.ended, func(now time.Duration, done func(mail.Outcome, error)) {
		if err := d.claim(now, id); err != nil {
			done(mail.Outcome{}, err)
		} else {
			d.pages.shelf.Cancel(now, d.Tray, id, done)
		}
	})
}

func (d desk) WishCouriers(id string) error {
	return d.change(func(now time.Duration, done func(error)) {
		if err := d.claim(now, id); err != nil {
			done(err)
		} else {
			d.node.WishCouriers(now, id, done)
		}
	})
}

func (d desk) IDOf(offer mail.Offer) (id string, err error) {
	err = d.read(func(now time.Duration) error {
		id, err = d.node.IDOf(now, d.asAtFirst(now, d.signed(offer)))
		return err
	})
	return id, err
}

func (d *daemon) GiveUp(friend identity.Name) error {
	return d.read(func(now time.Duration) error { return d.node.GiveUp(now, friend) })
}

func (d *daemon) Confirmations() (c mail.Confirmations) {
	d.locked(func() {
		if d.node != nil {
			c = d.node.Confirmations()
		}
	})
	return c
}
