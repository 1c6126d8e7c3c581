package daemon

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

// porterPause bounds the writes that others' letters can cause.
const porterPause = 250 * time.Millisecond

// porterRound is how soon an invitation's end, or a step of the time of day, is saved.
const porterRound = 2 * time.Second

type invitations struct {
	invite.Porter
	wake chan struct{}
}

// startPorter has the invitations tended until ctx ends.
func (d *daemon) startPorter(ctx context.Context) {
	p, tray := &d.invitations, desk{d, mail.Person{Name: mail.Porter, Tray: mail.PorterTray}}
	d.locked(func() { p.wake = make(chan struct{}, 1) })
	p.Node, p.Self = lodge{tray}, d.settings.Membership
	go func() {
		const lastPause = 10 * time.Second
		for wait := porterPause; pause(ctx, porterPause); {
			grown := tray.InboxGrowth()
			var again <-chan time.Time
			if busy, err := p.Tend(); err != nil {
				grown, again, wait = nil, time.After(wait), min(2*wait, lastPause)
			} else if wait = porterPause; busy || grown == nil {
				continue
			} else if !p.Idle() {
				again = time.After(porterRound)
			}
			select {
			case <-ctx.Done():
			case <-p.wake:
			case <-grown:
			case <-again:
			}
		}
	}()
}

// A lodge is an [invite.Node].
type lodge struct{ desk }

func (d lodge) Running() time.Duration { return d.clock.Now() }
func (d lodge) Wall() time.Time        { return time.Now().Round(0) }

func (d lodge) Load() ([]byte, error) { return folder.ReadInvitations(d.options.Dir) }

func (d lodge) Save(data []byte) error {
	if d.halted.Load() { // the next boot may have read the file
		return context.Canceled
	}
	return folder.SaveInvitations(d.options.Dir, data)
}

func (d lodge) Letters() ([]mail.Message, string, error) {
	var empty bool
	err := d.read(func(now time.Duration) error {
		_, closed := d.node.PinnedNotes(now)
		empty = d.node.Tray(d.Tray).Empty()
		return closed
	})
	if empty || err != nil { // a look would make the inbox hurry for a reader
		return nil, "", err
	}
	return d.Inbox("", 256)
}

func (d lodge) Free(cursor string) error { return d.Ack(readers.Default, cursor) }

func (d lodge) Send(offer mail.Offer) (mail.Accepted, error) {
	return await(d.daemon, d.ended, func(now time.Duration, done func(mail.Accepted, error)) { d.node.Send(now, offer, done) })
}

func (d lodge) Friends() map[identity.Name]bool {
	all := map[identity.Name]bool{}
	d.locked(func() {
		for _, f := range d.friends.list {
			all[f.Certificate.Name] = f.up
		}
	})
	return all
}

func (d lodge) Removals() (map[identity.Name]int, error) { return folder.Removals(d.options.Dir) }

func (d lodge) Befriend(card identity.Card) error {
	friend, err := folder.AddInvitedFriend(d.options.Dir, card)
	if err == nil {
		d.takeEdit(friend.Certificate.Name, friend)
		d.log.Printf("%s is a friend by invitation: make a new backup", friend.Certificate.Name)
	}
	return err
}

func (d lodge) Keys(name identity.Name) (latest identity.Generation, revoked bool) {
	d.locked(func() { latest, revoked = d.notices.set.Generation(name), d.notices.set.Revoked(name) })
	return latest, revoked
}

func passOfWord(word string) access.Pass { return access.DigestOf("invitation " + word).Pass() }

func (d lodge) TakenBack(word string) (is bool) {
	d.locked(func() { is = d.passes.register.Revoked(passOfWord(word)) })
	return is
}

func (d lodge) TakeBack(word string) {
	if !d.TakenBack(word) {
		d.locked(func() { d.passes.register.Revoke(passOfWord(word)); d.enforce() })
	}
}

func (d lodge) LastGiveUp() (term uint64) {
	d.read(func(time.Duration) error { term = d.node.LastGiveUp(); return nil })
	return term
}

func (d lodge) Notes() (notes []mail.Note, err error) {
	err = d.read(func(now time.Duration) (err error) {
		notes, err = d.node.PinnedNotes(now, d.node.PinnedKeys(mail.InvitationNotes)...)
		return err
	})
	return notes, err
}

func (d lodge) ChangeNotes(drop []mail.NoteKey, add []mail.Note) error {
	return d.own().ChangeNotes(drop, add)
}

// The methods below are [api.Invitations].

func (d *daemon) Invitations() ([]client.Invitation, error) { return d.invitations.All() }

func (d *daemon) Invite(name identity.Name, address string, life time.Duration) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	return d.invitations.Invite(name, address, life)
}

func (d *daemon) Accept(name identity.Name, address string) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	return d.invitations.Accept(name, address)
}

func (d *daemon) EndInvitation(name identity.Name) (client.Invitation, error) {
	defer nudge(d.invitations.wake)
	return d.invitations.End(name)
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
