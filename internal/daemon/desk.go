package daemon

import (
	"cmp"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mail/letter"
	"harborline.example/voltmesh/internal/mail/mailbox"
)

// A desk is an [api.Desk]: the node as one person sees it, or as its owner does.
type desk struct {
	*daemon
	mail.Person
	withDeparted bool
}

func (d *daemon) own() desk { return desk{daemon: d} }

func (d *daemon) deskOf(name string) (hers desk, err error) {
	err = d.read(func(now time.Duration) error { hers.Person, err = d.node.People().Find(now, name); return err })
	return desk{daemon: d, Person: hers.Person}, err
}

// deskOfTray needs the daemon's mutex. The desk has no name if no person has that tray.
func (d *daemon) deskOfTray(now time.Duration, tray mail.Tray) desk {
	if hers := (desk{daemon: d, Person: d.people.byTray[tray]}); !tray.Personal() || hers.Tray == tray && hers.present(now) == nil {
		return hers
	}
	all, _ := d.node.People().All(now)
	d.people.byTray = map[mail.Tray]mail.Person{}
	for _, p := range all {
		d.people.byTray[p.Tray] = p
	}
	return desk{daemon: d, Person: cmp.Or(d.people.byTray[tray], mail.Person{Tray: tray})}
}

func (d *daemon) Desk(person mail.Person) (api.Desk, error) {
	if person.Name == "" {
		return d.own(), nil
	}
	hers := desk{daemon: d}
	err := d.read(func(now time.Duration) (err error) {
		hers.Person, err = d.node.People().OpenedBy(now, person)
		return err
	})
	if err != nil {
		return nil, err
	}
	return hers, nil
}

// present fails for a person who has been removed since her call began.
func (d desk) present(now time.Duration) error {
	if holder, err := d.node.People().Find(now, d.Name); holder.Tray != d.Tray {
		return cmp.Or(err, mail.ErrNoSuchPerson)
	}
	return nil
}

func (d desk) signed(offer mail.Offer) mail.Offer {
	if offer.FromPerson, offer.Author = d.Name, d.Tray; d.Tray.Personal() && offer.IdempotencyKey == "" {
		offer.IdempotencyKey, offer.NewKey = rand.Text(), true
	}
	return offer
}

func (d desk) send(now time.Duration, offer mail.Offer, done func(mail.Accepted, error)) {
	if d.Tray.Personal() {
		if err := d.present(now); err != nil {
			done(mail.Accepted{}, err)
			return
		}
	}
	d.node.Send(now, d.asAtFirst(now, d.signed(offer)), done)
}

// asAtFirst gives the repeat of a key the tray that she had on loan for its first try, since that is part of a letter's id.
func (d desk) asAtFirst(now time.Duration, offer mail.Offer) mail.Offer {
	if !d.Tray.Personal() || offer.NewKey {
		return offer
	}
	loans, first := d.node.People().Loans(now, d.Name), offer
	for _, first.Author = range loans {
		if id, err := d.node.IDOf(now, first); err == nil && d.node.People().WroteOnLoan(loans, id) {
			return first
		}
	}
	return offer
}

func (d desk) WithDeparted() api.Desk {
	d.withDeparted = true
	return d
}

// foreign returns a test for the ids of letters that are somebody else's, or the porter's.
func (d desk) foreign(now time.Duration) func(id string) bool {
	if d.Tray.Personal() {
		loans := d.node.People().Loans(now, d.Name)
		return func(id string) bool { return letter.AuthorOf(id) != d.Tray && !d.node.People().WroteOnLoan(loans, id) }
	}
	authors := sync.OnceValue(func() *mailbox.Authors { return d.node.People().Authors(now) })
	return func(id string) bool {
		author := letter.AuthorOf(id)
		return author == mail.PorterTray || author.Personal() && (authors().Present(author) || !d.withDeparted && authors().Removed(author))
	}
}

func (d desk) claim(now time.Duration, id string) error {
	if d.foreign(now)(id) {
		return mail.ErrNoSuchID
	}
	return nil
}

// sift reads a list of all letters until it has a page of this desk's, or is at the end.
func sift[T any](d desk, now time.Duration, cursor string, limit int, list func(time.Duration, string, int) ([]T, string, error), id func(T) string) (page []T, _ string, _ error) {
	foreign := d.foreign(now)
	for {
		some, next, err := list(now, cursor, limit-len(page))
		read := len(some)
		some = slices.DeleteFunc(some, func(item T) bool { return id(item) != mail.Gap.ID && foreign(id(item)) })
		if len(page) > 0 && (err != nil || len(page)+len(some) > limit) {
			return page, cursor, nil
		}
		if page, cursor = append(page, some...), next; err != nil || len(some) == read || len(page) >= limit {
			return page, cursor, err
		}
	}
}

func (d desk) Me() (me client.Me, _ error) {
	err := d.read(func(now time.Duration) error {
		m := d.settings.Membership
		me = client.Me{Node: string(m.Certificate.Name), Network: string(m.Network.Name), Person: d.describe(now, d.Person)}
		me.Linked = slices.ContainsFunc(d.friends.list, func(f *friend) bool { return f.up })
		return nil
	})
	return me, err
}
