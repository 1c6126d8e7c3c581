package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"runtime"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/conversation/legacy"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// pages is what a boot keeps for the conversations. It needs the daemon's mutex.
type pages struct {
	shelf  *conversation.Shelf // set with the daemon's node
	opened growth              // of the log
}

// openShelf looks into the folder, so it must not have the mutex.
func (d *daemon) openShelf(n *node.Node) (*conversation.Shelf, *legacy.Importer) {
	importer := legacy.New(d.options.Dir, n, importDriver{d})
	importer.Shelf = conversation.New(n, conversation.Config{
		Readers: func(tray mail.Tray) readers.Readers { return d.deskOfTray(d.now, tray).readers() },
		Date:    time.Now,
		Changed: d.wakeReaders,
		Opened:  d.pages.opened.grew,
		Earlier: importer,
	})
	return importer.Shelf, importer
}

type importDriver struct{ *daemon }

func (d importDriver) Call(f func(time.Duration, func(error))) error { return d.changeFor(upkeep, f) }

func (d importDriver) Opening() (opened <-chan struct{}) {
	d.locked(func() { opened = d.pages.opened.next() })
	return opened
}

// freeReadMail makes room in people's inboxes as their pages would if they were open, until ctx ends.
func (d *daemon) freeReadMail(ctx context.Context) {
	for ctx.Err() == nil {
		grown := d.InboxGrowth()
		var crammed []mail.Tray
		d.read(func(now time.Duration) error { crammed = d.pages.shelf.Crammed(now); return nil })
		for _, tray := range crammed {
			d.read(func(now time.Duration) error { // after a failure she is still crammed
				b, err := d.pages.shelf.Book(now, tray)
				if err == nil {
					b.FreeRead(now, func(error) {})
				}
				return err
			})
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

// A book is an [api.Book]: a desk's conversations, for any goroutine.
type book struct{ desk }

func (d desk) Conversations() api.Book { return book{d} }

// loadPatience is how long a call waits for conversations that are being read or imported. The page waits for 15 s.
const loadPatience = 12 * time.Second

// withBook belongs in an event. It fails unless the desk's book can be used.
func (d book) withBook(now time.Duration, use func(*conversation.Book)) error {
	if d.Tray.Personal() {
		if err := d.present(now); err != nil {
			return err
		}
	}
	b, err := d.pages.shelf.Book(now, d.Tray)
	if err == nil {
		use(b)
	}
	return err
}

// whileLoading repeats a call that has done only a step of its work, with other events in between. Like an offer, it may also
// wait for an ordinary start to end.
func whileLoading[T any](forStart time.Duration, call func() (T, error)) (T, error) {
	for began := time.Now(); ; runtime.Gosched() {
		value, err := call()
		waited := time.Since(began)
		closed, _ := errors.AsType[*mail.Closed](err)
		switch {
		case err == conversation.ErrLoading && waited < time.Second:
		case err == conversation.ErrLoading && waited < loadPatience, closed != nil && closed.Starting() && waited < forStart:
			time.Sleep(20 * time.Millisecond) // for a start or an import, which these calls do not help
		default:
			return value, err
		}
	}
}

func callBook[T any](d book, call func(now time.Duration, b *conversation.Book, done func(T, error))) (T, error) {
	return callBookInTurn(d, nil, call)
}

func callBookInTurn[T any](d book, p *place, call func(now time.Duration, b *conversation.Book, done func(T, error))) (T, error) {
	start := handOver(p, unlessRevoked(d.daemon, d.clock.Now(), func(now time.Duration, done func(T, error)) {
		if err := d.withBook(now, func(b *conversation.Book) { call(now, b, done) }); err != nil {
			done(*new(T), err)
		}
	}))
	return whileLoading(loadPatience, func() (T, error) {
		p.wait()
		return await(d.daemon, d.ended, start)
	})
}

func (d book) change(call func(b *conversation.Book, now time.Duration, done func(error))) error {
	_, err := callBook(d, func(now time.Duration, b *conversation.Book, done func(struct{}, error)) {
		call(b, now, func(err error) { done(struct{}{}, err) })
	})
	return err
}

func (d book) Read(after string) (client.ConversationPage, error) {
	return whileLoading(0, func() (page client.ConversationPage, err error) {
		failure := d.read(func(now time.Duration) error {
			return d.withBook(now, func(b *conversation.Book) { page, err = b.Read(now, after) })
		})
		return page, cmp.Or(failure, err)
	})
}

func (d book) Begin() error     { return d.change((*conversation.Book).Begin) }
func (d book) Erase() error     { return d.change((*conversation.Book).Erase) }
func (d book) FreeLater() error { return d.change((*conversation.Book).FreeLater) }

func (d book) EraseRead(seen string) error {
	return d.change(func(b *conversation.Book, now time.Duration, done func(error)) { b.EraseRead(now, seen, done) })
}

func (d book) MarkRead(with string, ids []string) error {
	return d.change(func(b *conversation.Book, now time.Duration, done func(error)) { b.MarkRead(now, with, ids, done) })
}

// FreeRead waits a moment for the mail that is still on its way to the book, so that the status mostly shows it gone.
func (d book) FreeRead() error {
	const patience, poll = 300 * time.Millisecond, 5 * time.Millisecond
	began := time.Now()
	err := d.change((*conversation.Book).FreeRead)
	for freeing := err == nil; freeing && time.Since(began) < patience; {
		freeing = false
		d.read(func(now time.Duration) error {
			return d.withBook(now, func(b *conversation.Book) { freeing = b.Freeing() })
		})
		if freeing {
			time.Sleep(poll)
		}
	}
	return err
}

func (d book) Remove(with, seen string) (kept int, _ error) {
	return callBook(d, func(now time.Duration, b *conversation.Book, done func(int, error)) { b.Remove(now, with, seen, done) })
}

func (d book) draft(offer mail.Offer) conversation.Draft {
	key := offer.IdempotencyKey
	offer.IdempotencyKey, offer.NewKey = cmp.Or(key, rand.Text()), key == ""
	return conversation.Draft{Offer: d.signed(offer), Key: key}
}

func (d book) Say(offer mail.Offer) (mail.Accepted, error) {
	draft, p := d.draft(offer), d.line.join(offer.To)
	defer p.leave()
	return callBookInTurn(d, p, func(now time.Duration, b *conversation.Book, done func(mail.Accepted, error)) {
		b.Say(now, draft, done)
	})
}

func (d book) Unsay(offer mail.Offer, after string) (mail.Outcome, error) {
	return callBook(d, func(now time.Duration, _ *conversation.Book, done func(mail.Outcome, error)) {
		d.pages.shelf.Unsay(now, d.Tray, d.draft(offer), after, done)
	})
}
