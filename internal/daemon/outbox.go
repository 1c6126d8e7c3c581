package daemon

import (
	"time"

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

func (d *daemon) WishCouriers(id string) error {
	_, err := await(d, d.ended, func(now time.Duration, done func(struct{}, error)) {
		d.node.WishCouriers(now, id, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *daemon) IDOf(offer mail.Offer) (id string, err error) {
	err = d.read(func(now time.Duration) error { id, err = d.node.IDOf(now, offer); return err })
	return id, err
}

func (d *daemon) GiveUp(friend identity.Name) error {
	return d.read(func(now time.Duration) error { return d.node.GiveUp(now, friend) })
}
