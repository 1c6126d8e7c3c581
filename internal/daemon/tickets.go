package daemon

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/state"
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

// Spend answers once the folder or the log has the trade. If both refuse it, the next process would trade the ticket again.
// The owner then needs the page most of all, and has it by her token.
func (d *daemon) Spend(ctx context.Context, ticket access.Ticket, claim string) (allowed bool, err error) {
	err = api.ErrStopping
	d.locked(func() {
		if passes := d.passes.register; passes.Full() && !passes.Revoked(ticket.Pass()) {
			err = register.ErrFull
		} else {
			allowed, err = passes.Spend(ticket, claim), nil
			d.enforce()
		}
	})
	if !allowed {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, folder.HangsAfter)
	defer cancel()
	if err := eitherSucceeds(ctx, d.keepInRegister, d.keepInLog); err != nil {
		return false, fmt.Errorf("%w, as it cannot store that the link is used: try again, or paste a token into the page, "+
			"such as the one in the file api.token in the node's folder (%v)", mail.ErrInDoubt, err)
	}
	return true, nil
}

func (d *daemon) keepInRegister(ctx context.Context) (err error) {
	d.locked(func() { err = d.passes.files.NoRegister })
	return cmp.Or(err, d.saveRegister(ctx))
}

func (d *daemon) keepInLog(ctx context.Context) error {
	if err := d.logRevocations(ctx); err != nil {
		return err
	}
	_, err := await(d, ctx.Done(), func(now time.Duration, done func(struct{}, error)) { // another call may have written them
		d.node.Commit(now, state.Change{}, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// eitherSucceeds runs both at once. They must return when ctx ends.
func eitherSucceeds(ctx context.Context, a, b func(context.Context) error) error {
	results := make(chan error, 2)
	go func() { results <- a(ctx) }()
	go func() { results <- b(ctx) }()
	first := <-results
	if first == nil || <-results == nil {
		return nil
	}
	return first
}
