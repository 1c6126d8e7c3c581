package daemon

import (
	"context"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/host/folder"
)

// ticketSave is how long a browser waits for the folder's disk.
const ticketSave = 2 * time.Second

func (d *daemon) TicketKey() access.TicketKey { return folder.TicketKeyOf(d.settings.Seed) }

func (d *daemon) Spent(ticket access.Ticket) bool {
	d.heedOpenLog()
	return d.passes.register.Spent(ticket)
}

// Spend does not fail with the disk, since the owner needs the page most of all then. The node goes on trying the folder
// and the log, as for any revocation.
func (d *daemon) Spend(ctx context.Context, ticket access.Ticket, claim string) bool {
	if d.heedOpenLog(); !d.passes.register.Spend(ticket, claim) {
		return false
	}
	d.locked(d.enforce)
	ctx, cancel := context.WithTimeout(ctx, ticketSave)
	defer cancel()
	d.saveRegister(ctx)
	return true
}
