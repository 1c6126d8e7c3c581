package daemon

import (
	"context"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
)

func (d *daemon) TicketKey() access.TicketKey { return folder.TicketKeyOf(d.settings.Seed) }

// Spent needs the whole log for a ticket that is older than the process, as an old folder has forgotten those that were spent since.
// Nobody else can have traded a newer one, so the owner can open the page during a catch-up.
func (d *daemon) Spent(ticket access.Ticket) (spent bool, err error) {
	err = api.ErrStopping
	d.locked(func() {
		if err = d.heedLog(d.now); err == nil {
			err = d.node.Whole(d.now)
		}
		if spent = d.passes.register.Revoked(ticket.Pass()); spent || ticket.Issued.After(d.passes.began) {
			err = nil
		}
	})
	return spent, err
}

// Spend does not fail with the disk, since the owner needs the page most of all then.
func (d *daemon) Spend(ctx context.Context, ticket access.Ticket, claim string) (allowed bool, _ error) {
	if !d.locked(func() { allowed = d.passes.register.Spend(ticket, claim); d.enforce() }) {
		return false, api.ErrStopping
	}
	d.saveRegisterBriefly(ctx)
	return allowed, nil
}
