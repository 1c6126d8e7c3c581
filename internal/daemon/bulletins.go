package daemon

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
	"harborline.example/voltmesh/internal/node"
)

// savePatience is how long a call waits for a bulletin to be saved. It is on its way meanwhile.
const savePatience = 2 * time.Second

// bulletins keep the core's board through a change of core, a boot and a restart.
type bulletins struct {
	saved   []byte // by the boot before
	permits []identity.Permit
	growth  growth
	unsaved chan struct{}
	saving  *sync.Mutex // of all boots

	safe     context.Context    // is done once the latest change is saved, or has been waited for long enough
	markSafe context.CancelFunc // for the save that has yet to begin, or nil
}

func (b *bulletins) changed() {
	if b.markSafe == nil {
		b.safe, b.markSafe = context.WithTimeout(context.Background(), savePatience)
	}
	b.growth.grew()
	nudge(b.unsaved)
}

// readBulletins is for the first boot. What cannot be read comes from friends again.
func (d *daemon) readBulletins() {
	saved, _ := os.ReadFile(filepath.Join(d.options.Dir, folder.BulletinsFile))
	d.bulletins = bulletins{saved: saved, permits: d.readPermits(), unsaved: make(chan struct{}, 1), saving: new(sync.Mutex)}
}

func (d *daemon) readPermits() []identity.Permit {
	permits, err := folder.Permits(d.options.Dir)
	if d.noteRead("permits", err); err != nil && !folder.Unreadable(err) {
		d.log.Printf("the permits cannot all be read (%v): they will come from friends again", err)
	}
	return permits
}

// permit needs the mutex.
func (d *daemon) permit(now time.Duration, permits []identity.Permit) {
	for _, p := range permits {
		if err := d.core.Bulletins().Permit(now, p); err != nil {
			d.log.Printf("the permit of %s is not taken: %v", p.Name, err)
		}
	}
}

// savedBulletins needs the mutex, unless the daemon has halted.
func (d *daemon) savedBulletins() []byte {
	if d.core == nil {
		return d.bulletins.saved
	}
	return d.core.Bulletins().Save(d.clock.Now(), time.Now())
}

// loadBulletins needs the mutex, and follows a change of core.
func (d *daemon) loadBulletins(now time.Duration, saved []byte) {
	board := d.core.Bulletins()
	board.Load(now, time.Now(), saved)
	d.permit(now, d.bulletins.permits)
	board.Changed = d.bulletins.changed
}

func (d *daemon) saveBulletins() error {
	d.bulletins.saving.Lock()
	defer d.bulletins.saving.Unlock()
	d.mu.Lock()
	saved := d.savedBulletins()
	if markSafe := d.bulletins.markSafe; markSafe != nil && !d.halted.Load() { // else it is the next boot's
		d.bulletins.markSafe = nil
		defer markSafe() // a disk that fails must hide no warning
	}
	d.mu.Unlock()
	return folder.Save(filepath.Join(d.options.Dir, folder.BulletinsFile), string(saved))
}

func (d *daemon) keepBulletins(ctx context.Context) {
	d.keepSaved(ctx, "bulletins", d.bulletins.unsaved, d.saveBulletins)
}

func (d *daemon) saveBulletinsSoon() error {
	saved := make(chan error, 1)
	go func() { saved <- d.saveBulletins() }()
	select {
	case err := <-saved:
		return err
	case <-time.After(savePatience):
		return os.ErrDeadlineExceeded
	}
}

// unlessForgotten puts off a refusal that friends may yet prove wrong, as after a restore. It needs the mutex.
func (d *daemon) unlessForgotten(refusal error) error {
	if errors.Is(refusal, bulletin.ErrNotAllowed) || errors.Is(refusal, bulletin.ErrNoSuch) {
		if closed := d.core.Status().Mail.Closed; closed != nil && closed.Behind {
			return closed
		}
	}
	return refusal
}

// issue makes a change to this node's own bulletins, unless neither its disk nor a friend could take that.
func (d *daemon) issue(change func(*bulletin.Board, time.Duration) error) (err error) {
	alone := false
	d.locked(func() {
		alone = !slices.ContainsFunc(d.core.Status().Friends, func(f node.FriendStatus) bool { return f.Up })
	})
	if alone {
		if err := d.saveBulletinsSoon(); err != nil {
			return fmt.Errorf("%w, and no friend is in reach: %v", mail.ErrDiskFull, err)
		}
	}
	if !d.event(func(now time.Duration) { err = d.unlessForgotten(change(d.core.Bulletins(), now)) }) {
		return api.ErrStopping
	} else if err != nil {
		return err
	}
	unsaved := d.saveBulletinsSoon() // keepBulletins tries again
	for end, kept := time.Now().Add(savePatience), unsaved == nil; !kept; time.Sleep(savePatience / 100) {
		if !d.locked(func() { kept = d.core.Bulletins().Shared() }) || !kept && time.Now().After(end) {
			return fmt.Errorf("%w: the bulletin is in force, but no friend has it yet, and a restart would lose it: %v", mail.ErrInDoubt, unsaved)
		}
	}
	return nil
}

// The methods below are the part of [api.Backend] for bulletins.

func (d *daemon) SendBulletin(offer bulletin.Offer) (id string, err error) {
	err = d.issue(func(b *bulletin.Board, now time.Duration) error { id, err = b.Send(now, time.Now(), offer); return err })
	return id, err
}

func (d *daemon) WithdrawBulletin(id string) error {
	return d.issue(func(b *bulletin.Board, now time.Duration) error { return b.Withdraw(now, time.Now(), id) })
}

// Bulletins shows a change once it is saved, or a crash could take it back.
func (d *daemon) Bulletins(after string) (page bulletin.Page, err error) {
	for began := time.Now(); ; {
		var safe context.Context
		if !d.event(func(now time.Duration) {
			page, err = d.core.Bulletins().Read(now, after)
			safe = d.bulletins.safe
		}) {
			return page, api.ErrStopping
		}
		if safe == nil || safe.Err() != nil || time.Since(began) >= savePatience {
			return page, err
		}
		<-safe.Done() // the ages have moved on by then
	}
}

func (d *daemon) BulletinGrowth() (grown <-chan struct{}) {
	d.locked(func() { grown = d.bulletins.growth.next() })
	return grown
}
