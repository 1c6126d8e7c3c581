package daemon

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/people"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// peopleDir has a folder for each person's conversations, which is named after her tray.
const peopleDir = "people"

// residents is what a boot keeps for the node's people.
type residents struct {
	ctx     context.Context // of the boot
	clerk   people.Clerk    // these three need the daemon's mutex
	notes   people.Notes
	watches map[mail.Tray]watch

	mu    sync.Mutex // guards the next, and is taken before the daemon's
	books map[mail.Tray]openBook
}

// A watch wakes only one person's readers. Waking all for each message would take most of a shelter's processor.
type watch struct {
	grown        chan struct{}
	mayHaveGrown func() bool
}

func (p *residents) wake() {
	for tray, w := range p.watches {
		if w.mayHaveGrown() {
			close(w.grown)
			delete(p.watches, tray)
		}
	}
}

func (d desk) InboxGrowth() (grown <-chan struct{}) {
	if !d.Tray.Personal() {
		return d.daemon.InboxGrowth()
	}
	d.locked(func() {
		if d.node != nil && d.people.watches[d.Tray].grown == nil {
			d.people.watches[d.Tray] = watch{make(chan struct{}), d.node.Tray(d.Tray).Watch()}
		}
		grown = d.people.watches[d.Tray].grown
	})
	return grown
}

type openBook struct {
	*conversation.Book
	close context.CancelFunc
}

func (d *daemon) describe(now time.Duration, p mail.Person) client.Person {
	if !p.Tray.Personal() {
		return client.Person{}
	}
	s := d.node.Tray(p.Tray).Status(now)
	return client.Person{Name: p.Name, ID: fmt.Sprintf("%x", p.Tray), Unread: s.Unread, InboxUsed: s.InboxUsed, Pending: s.Pending, Unconfirmed: s.Unconfirmed, OldestS: s.Oldest.Seconds()}
}

func (d *daemon) People() ([]client.Person, error) {
	list := []client.Person{}
	err := d.read(func(now time.Duration) error {
		all, err := d.node.People().All(now)
		for _, p := range all {
			list = append(list, d.describe(now, p))
		}
		return err
	})
	return list, err
}

func (d *daemon) AddPerson(name identity.Name) error {
	person := mail.Person{Name: string(name), Tray: mail.MaxTray - rand.N(mail.MaxTray-mail.PorterTray)}
	return d.change(func(now time.Duration, done func(error)) { d.node.People().Add(now, person, done) })
}

// RemovePerson erases her conversations first, since nothing names them once she has gone.
func (d *daemon) RemovePerson(name identity.Name) error {
	d.people.mu.Lock()
	defer d.people.mu.Unlock()
	hers, err := d.deskOf(string(name))
	if err != nil {
		return err
	}
	if book, open := d.people.books[hers.Tray]; open {
		book.close()
		delete(d.people.books, hers.Tray)
	}
	if err := errors.Join(os.RemoveAll(hers.bookDir("")), os.RemoveAll(hers.bookDir(folder.DataDir))); err != nil {
		return err
	}
	return d.change(func(now time.Duration, done func(error)) {
		keys, _ := d.people.notes.Keys(d.node, now, hers.Tray) // if that fails, so does the removal
		d.people.notes.Changed()
		hers.readers().Upgrade(now)
		d.node.People().Remove(now, hers.Person, append(hers.readers().Keys(now), d.people.notes.Stored(hers.Tray, keys)...), done)
	})
}

func (d desk) bookDir(under string) string {
	return filepath.Join(d.options.Dir, under, peopleDir, fmt.Sprintf("%x", d.Tray))
}

// personalBook opens it at its first use. While the data disk is away, it is not where that would hide it.
func (d desk) personalBook() (*conversation.Book, error) {
	p := &d.people
	p.mu.Lock()
	defer p.mu.Unlock()
	if book, open := p.books[d.Tray]; open {
		return book.Book, nil
	}
	if err := d.read(d.present); err != nil {
		return nil, err
	}
	dir := d.bookDir(folder.DataDir)
	if folder.DataPlace(d.options.Dir) == folder.DiskAway {
		dir = d.bookDir("")
	}
	if err := folder.MakeDir(dir); err != nil {
		return nil, fmt.Errorf("%w: %v", mail.ErrDiskFull, err)
	}
	if p.books == nil {
		p.books = map[mail.Tray]openBook{}
	}
	ctx, cancel := context.WithCancel(p.ctx)
	book := conversation.OpenPersonal(dir, d)
	p.books[d.Tray] = openBook{book, cancel}
	go book.Follow(ctx)
	return book, nil
}

// tellOfStrays has the senders of mail for nobody told, until ctx ends.
func (d *daemon) tellOfStrays(ctx context.Context) {
	const pause = 5 * time.Second
	for ctx.Err() == nil {
		var grown, opened <-chan struct{}
		var again <-chan time.Time
		d.locked(func() {
			grown = d.inbox.next()
			if _, err := d.node.PinnedNotes(d.now); err != nil {
				opened = d.outcomes.next()
			} else if !d.people.clerk.Idle(d.node) {
				now := d.begin()
				if d.people.clerk.Tell(d.node, now) {
					again = time.After(pause)
				}
				d.advance(now)
			}
		})
		select {
		case <-ctx.Done():
		case <-grown:
		case <-opened:
		case <-again:
		}
	}
}
