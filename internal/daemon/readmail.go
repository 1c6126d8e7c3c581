package daemon

import (
	"context"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
)

// freeReadMail makes room in people's inboxes as their pages would if they were open, until ctx ends.
func (d *daemon) freeReadMail(ctx context.Context, shelf *conversation.Shelf) {
	for ctx.Err() == nil {
		grown := d.InboxGrowth()
		if books := shelf.Freeable(); len(books) > 0 {
			d.freeWhereShort(ctx, books)
		}
		select {
		case <-ctx.Done():
		case <-time.After(time.Second):
		}
		select {
		case <-ctx.Done():
		case <-grown:
		case <-time.After(warningPoll): // a full inbox does not grow
		}
	}
}

// freeWhereShort ignores failures, since a book then stays freeable.
func (d *daemon) freeWhereShort(ctx context.Context, books map[mail.Tray]*conversation.Book) {
	const halfFull = 0.5
	var short []mail.Person
	d.read(func(now time.Duration) error {
		all, err := d.node.People().All(now)
		short = slices.DeleteFunc(all, func(p mail.Person) bool { return books[p.Tray] == nil || d.node.Tray(p.Tray).Used() <= halfFull })
		return err
	})
	for _, p := range short {
		hers := desk{d, p}
		books[p.Tray].FreeRead(ctx, func(cursor string) error { return hers.Ack(readers.Default, cursor) }, hers.Release)
	}
}
