package daemon

import (
	"time"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/apps/tally"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// The methods below are [api.Readers].

func (d desk) readers() readers.Readers { return readers.OfTray(d.node, d.Tray) }

func (d desk) InboxOf(reader identity.Name, after string, limit int) ([]mail.Message, string, error) {
	return d.listInbox(func(now time.Duration) ([]mail.Message, string, error) {
		return d.readers().Inbox(now, reader, after, limit)
	})
}

func (d desk) Ack(reader identity.Name, cursor string) error {
	return d.freeing(func(now time.Duration, done func(error)) { d.readers().Ack(now, reader, cursor, done) })
}

func (d desk) AddReader(name identity.Name) error {
	return d.change(func(now time.Duration, done func(error)) { d.readers().Add(now, name, done) })
}

func (d desk) RemoveReader(name identity.Name) error {
	return d.freeing(func(now time.Duration, done func(error)) { d.readers().Remove(now, name, done) })
}

// freeing first lets the node's own readers see the mail. What they write is then in the log before it is freed.
func (d desk) freeing(free func(now time.Duration, done func(error))) error {
	return d.change(func(now time.Duration, done func(error)) {
		if !d.Tray.Personal() {
			if err := d.tally.Count(d.node, now); err != nil {
				done(err)
				return
			}
			if d.people.clerk.Tell(d.node, now) {
				d.inbox.grew() // for tellOfStrays
			}
		}
		free(now, done)
	})
}

func (d *daemon) change(change func(now time.Duration, done func(error))) error {
	_, err := await(d, d.ended, func(now time.Duration, done func(struct{}, error)) {
		change(now, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d *daemon) Answers(question mail.Alert) (answers tally.Answers, err error) {
	err = d.read(func(now time.Duration) error { answers, err = d.tally.Answers(d.node, now, question); return err })
	return answers, err
}
