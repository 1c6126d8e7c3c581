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
func (d *daemon) Spend(ctx context.Context, ticket access.Ticket, claim string) (allowed bool, _ error) {
	if err := d.mayLackTrades(); err != nil && !d.Spent(ticket) {
		return false, err
	}
	if !d.passes.register.Spend(ticket, claim) {
		return false, nil
	}
	d.locked(d.enforce)
	ctx, cancel := context.WithTimeout(ctx, ticketSave)
	defer cancel()
	d.saveRegister(ctx)
	return true, nil
}

// mayLackTrades fails while the log is closed, as an old folder has forgotten the tickets that were spent since.
// A token that it gave out meanwhile could not be taken back. The ticket itself stops working once the record is back.
func (d *daemon) mayLackTrades() error {
	return d.read(func(now time.Duration) error {
		_, err := d.node.Term(now)
		return err
	})
}
