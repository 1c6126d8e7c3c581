package daemon

import (
	"errors"
	"slices"

	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

// Bulletins stops for a forward that is revoked, or whose person has left. While the mail is closed that is not known.
// Warnings wait out an ordinary start for it, but no catch-up.
func (d forwarded) Bulletins(after string) (bulletin.Page, error) {
	if _, err := d.desk(); errors.Is(err, mail.ErrNoSuchPerson) || mail.Starting(err) {
		return bulletin.Page{}, err
	}
	if err := d.barred(); err != nil && !errors.Is(err, mail.ErrCatchingUp) {
		return bulletin.Page{}, err
	}
	return d.daemon.Bulletins(after)
}

// forwardsOf returns those that send this desk's mail. It needs the daemon's mutex.
func (d desk) forwardsOf() (hers []readers.Forward) {
	f := &d.forwards
	f.mu.Lock()
	defer f.mu.Unlock()
	all := f.settings
	if f.stop == nil { // none has been started yet
		all = d.latest.Load().Forwards
	}
	for _, one := range all {
		if d.isServedBy(one) && !d.passes.register.Revoked(one.Pass()) {
			hers = append(hers, readers.Forward{Name: one.Name, Notifies: one.Ntfy != nil})
		}
	}
	return hers
}

func (d desk) IsForward(reader identity.Name) (is bool) {
	d.locked(func() {
		is = slices.ContainsFunc(d.forwardsOf(), func(f readers.Forward) bool { return f.Name == reader })
	})
	return is
}

func (d desk) isServedBy(f folder.Forward) bool {
	return string(f.Person) == d.Name && (d.Name == "" || f.PersonID == d.Tray || f.PersonID == 0 && !d.Successor)
}
