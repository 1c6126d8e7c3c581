package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// The methods below are [api.Readers].

func (d *daemon) InboxOf(reader identity.Name, after string, limit int) ([]mail.Message, string, error) {
	return d.listInbox(func(now time.Duration) ([]mail.Message, string, error) {
		return readers.Of(d.node).Inbox(now, reader, after, limit)
	})
}

func (d *daemon) Ack(reader identity.Name, cursor string) error {
	return d.changeReaders(func(now time.Duration, done func(error)) { readers.Of(d.node).Ack(now, reader, cursor, done) })
}

func (d *daemon) AddReader(name identity.Name) error {
	return d.changeReaders(func(now time.Duration, done func(error)) { readers.Of(d.node).Add(now, name, done) })
}

func (d *daemon) RemoveReader(name identity.Name) error {
	return d.changeReaders(func(now time.Duration, done func(error)) { readers.Of(d.node).Remove(now, name, done) })
}

func (d *daemon) changeReaders(change func(now time.Duration, done func(error))) error {
	_, err := await(d, d.ended, func(now time.Duration, done func(struct{}, error)) {
		change(now, func(err error) { done(struct{}{}, err) })
	})
	return err
}
