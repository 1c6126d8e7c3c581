package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/node"
)

// porterPause bounds the writes that others' letters can cause.
const porterPause = 250 * time.Millisecond

// porterRound is how soon an invitation's end, or a step of the time of day, is saved.
const porterRound = 2 * time.Second

type invitations struct {
	wake chan struct{}

	turn     sync.Mutex // is taken before the daemon's, and guards the rest
	porter   invite.Porter
	removals map[identity.Name]int
	imported bool // the file of an earlier release
}

// startPorter has the invitations tended until ctx ends.
func (d *daemon) startPorter(ctx context.Context) {
	wake, tray := make(chan struct{}, 1), desk{daemon: d, Person: mail.Person{Name: mail.Porter, Tray: mail.PorterTray}}
	d.locked(func() { d.invitations.wake = wake })
	d.invitations.porter = invite.Porter{Host: porterHost{d}, Self: d.settings.Membership}
	go func() {
		const lastPause = 10 * time.Second
		for wait := porterPause; pause(ctx, porterPause); {
			grown := tray.InboxGrowth()
			var again <-chan time.Time
			pace, err := askPorter(upkeep, d, (*invite.Porter).Tend)
			if _, closed := errors.AsType[*mail.Closed](err); closed {
				again = time.After(porterRound)
			} else if edited, failure := d.editFriends(); cmp.Or(err, failure) != nil {
				grown, again, wait = nil, time.After(wait), min(2*wait, lastPause)
			} else if wait = porterPause; pace == invite.Busy || edited || grown == nil {
				continue
			} else if pace == invite.Waiting {
				again = time.After(porterRound)
			}
			select {
			case <-ctx.Done():
			case <-wake:
			case <-grown:
			case <-again:
			}
		}
	}()
}

// askPorter gives the porter what the folder says, makes a call, and waits for its answer.
func askPorter[T any](who caller, d *daemon, call func(*invite.Porter, time.Duration, func(T, error))) (none T, err error) {
	i := &d.invitations
	i.turn.Lock()
	unlock := sync.OnceFunc(i.turn.Unlock)
	defer unlock()
	if i.removals, err = folder.Removals(d.options.Dir); err == nil && !i.imported {
		err = d.importInvitations()
	}
	if err != nil {
		return none, err
	}
	return awaitFor(who, d, d.ended, func(now time.Duration, done func(T, error)) {
		defer unlock()
		call(&i.porter, now, done)
	})
}

func (d *daemon) importInvitations() error {
	file, err := folder.OldInvitations(d.options.Dir)
	if err != nil {
		return err
	}
	err = d.changeFor(upkeep, func(now time.Duration, done func(error)) {
		d.heedLog(now) // if the log is closed, the porter says so
		d.invitations.porter.Node, d.invitations.porter.Dates = invite.On(d.node), d.node
		d.invitations.porter.Import(now, file, func(word string) bool {
			return d.passes.register.Revoked(access.DigestOf("invitation " + word).Pass())
		}, done)
	})
	if d.invitations.imported = err == nil; err == nil && file != nil {
		folder.RemoveOldInvitations(d.options.Dir)
	}
	return err
}

// editFriends makes the porter's edits, and reports whether any has worked.
func (d *daemon) editFriends() (edited bool, failures error) {
	i := &d.invitations
	i.turn.Lock()
	defer i.turn.Unlock()
	for i.imported {
		var edit invite.Edit
		var due bool
		var err error
		if i.removals, err = folder.Removals(d.options.Dir); err == nil {
			d.event(func(now time.Duration) { edit, due = i.porter.NextEdit(now) })
		}
		if !due {
			return edited, errors.Join(failures, err)
		}
		if edit.Card == nil {
			err = d.RemoveFriend(edit.Name)
		} else if friend, failure := folder.AddInvitedFriend(d.options.Dir, *edit.Card); failure != nil {
			err = failure
		} else {
			d.takeEdit(edit.Name, friend)
			d.log.Printf("%s is a friend by invitation: make a new backup", edit.Name)
		}
		d.event(func(now time.Duration) { i.porter.Edited(now, edit, err) })
		edited, failures = edited || err == nil, errors.Join(failures, err)
	}
	return false, nil
}

// A porterHost is an [invite.Host]. Its methods need both mutexes.
type porterHost struct{ d *daemon }

func (porterHost) Wall() time.Time                   { return time.Now().Round(0) }
func (porterHost) Random() string                    { return rand.Text() }
func (h porterHost) Removals(name identity.Name) int { return h.d.invitations.removals[name] }

func (h porterHost) Friends() map[identity.Name]bool {
	all := map[identity.Name]bool{}
	for _, f := range h.d.friends.list {
		all[f.Certificate.Name] = f.up
	}
	return all
}

func (h porterHost) Keys(name identity.Name) (latest identity.Generation, revoked bool) {
	return h.d.notices.set.Generation(name), h.d.notices.set.Revoked(name) || h.d.node.Barred(name) == node.Revoked
}

// The methods below are [api.Invitations].

func (d *daemon) Invitations() ([]client.Invitation, error) {
	return askPorter(aClient, d, (*invite.Porter).All)
}

func (d *daemon) Invite(name identity.Name, address string, life time.Duration) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	return askPorter(aClient, d, func(p *invite.Porter, now time.Duration, done invite.Answer) {
		p.Invite(now, name, address, life, done)
	})
}

func (d *daemon) Accept(name identity.Name, address string) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	return askPorter(aClient, d, func(p *invite.Porter, now time.Duration, done invite.Answer) { p.Accept(now, name, address, done) })
}

func (d *daemon) EndInvitation(name identity.Name) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	i, err := askPorter(aClient, d, func(p *invite.Porter, now time.Duration, done invite.Answer) { p.End(now, name, done) })
	if err == nil && i.State == client.InvitationWithdrawn {
		if err := folder.NoteWithdrawal(d.options.Dir, name); err != nil {
			d.log.Printf("only data/ has the withdrawal of the invitation to %s: %v", name, err)
		}
	}
	return i, err
}

// LikelyAddress asks the system from which addresses it reaches the friends. That sends nothing.
func (d *daemon) LikelyAddress() string {
	const most = 4
	var far, near []string
	port := portOf(d.settings.Listen)
	d.locked(func() {
		for _, f := range d.core.Status().Friends {
			if f.Address != nil && port != "0" { // with that port, it only dials
				far = append(far, f.Address.String())
			}
		}
	})
	for _, address := range far {
		literal, err := netip.ParseAddrPort(address)
		if err != nil {
			continue
		}
		if route, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(literal)); err == nil {
			if source := route.LocalAddr().(*net.UDPAddr); source.Zone == "" {
				near = append(near, net.JoinHostPort(source.IP.String(), port))
			}
			route.Close()
		}
	}
	slices.Sort(near)
	near = slices.Compact(near)
	return strings.Join(near[:min(most, len(near))], " ")
}
