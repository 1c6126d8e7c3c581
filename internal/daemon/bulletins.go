package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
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

// savePatience is how long a bulletin waits to be saved. It then leaves and is shown all the same, but its call goes on waiting.
const savePatience = 2 * time.Second

var errStillSaving = errors.New("the disk has not finished a write")

const (
	// bulletinsRoom holds over 100 of the longest on a full disk.
	bulletinsRoom = 128 << 10
	// The file has the time of day, so it is saved again within this time once that has been set by more than this.
	clockCheck = 5 * time.Second
	// For this long after the file is loaded, calls wait for a friend to bring it up to date.
	checkPatience = 2 * time.Second
)

// bulletins keep the core's board through a change of core, a boot and a restart.
type bulletins struct {
	saved   []byte // by the boot before
	unread  error  // why the file has not been read, so that it may not be written
	standIn standIn
	run     uint64
	checkBy time.Time // see awaitCheck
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

func (d *daemon) bulletinsFile() folder.Small {
	return folder.Small{Path: filepath.Join(d.options.Dir, folder.BulletinsFile), Room: bulletinsRoom}
}

// readBulletins is for the first boot. If it fails, each save tries again.
func (d *daemon) readBulletins() {
	d.bulletins = bulletins{run: rand.Uint64(), permits: d.readPermits(), unsaved: make(chan struct{}, 1), saving: new(sync.Mutex)}
	d.bulletins.saved, d.bulletins.unread = d.bulletinsFile().Read(context.Background())
	d.bulletins.standIn.early, _ = d.readStandIn() // it is read again once the store is open
}

// readBulletinsAgain adds the file to the board, if that is still to be done.
func (d *daemon) readBulletinsAgain() error {
	d.mu.Lock()
	unread := d.bulletins.unread
	if d.mu.Unlock(); unread == nil {
		return nil
	}
	saved, err := d.bulletinsFile().Read(context.Background())
	if err == nil && !d.event(func(now time.Duration) {
		d.core.Bulletins().Load(now, time.Now(), saved)
		d.bulletins.unread = nil
	}) {
		return unread
	}
	return err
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
	board.Run, board.Uptime = d.bulletins.run, bulletin.Uptime{Boot: folder.SystemBoot(), Zero: d.clock.Uptime()}
	board.Load(now, time.Now(), d.bulletins.standIn.early)
	board.Load(now, time.Now(), saved)
	d.bulletins.standIn.early = nil
	d.permit(now, d.bulletins.permits)
	board.Changed = d.bulletins.changed
	if d.bulletins.checkBy.IsZero() {
		d.bulletins.checkBy = time.Now().Add(checkPatience)
	}
}

// awaitCheck gives friends a moment after a start. If the disk had failed, the file lacks changes that this node has shown.
func (d *daemon) awaitCheck() {
	waits := false
	look := func() { waits = time.Now().Before(d.bulletins.checkBy) && d.core.Bulletins().Unchecked(d.clock.Now()) }
	for d.locked(look) && waits {
		time.Sleep(checkPatience / 100)
	}
}

func (d *daemon) saveBulletins() error {
	d.bulletins.saving.Lock()
	defer d.bulletins.saving.Unlock()
	if err := d.readBulletinsAgain(); err != nil {
		return err
	}
	mayStandIn := d.takeStandIn()
	d.mu.Lock()
	saved, onDisk := d.savedBulletins(), func() {}
	if d.core != nil {
		onDisk = d.core.Bulletins().Saving()
	}
	if markSafe := d.bulletins.markSafe; markSafe != nil && !d.halted.Load() { // else it is the next boot's
		d.bulletins.markSafe = nil
		defer markSafe() // a disk that fails must hide no warning
	}
	d.mu.Unlock()
	err := d.bulletinsFile().Save(context.Background(), saved)
	if err == nil {
		d.bulletinsFile().Reserve(context.Background()) // or else after the next save
	}
	if mayStandIn {
		err = d.keepStandIn(saved, err)
	}
	if err == nil {
		d.event(func(time.Duration) { onDisk() })
	}
	return err
}

func (d *daemon) keepBulletins(ctx context.Context) {
	go d.watchBulletins(ctx)
	d.keepSaved(ctx, "bulletins", d.bulletins.unsaved, d.saveBulletins)
}

// watchBulletins asks for a save while the file is unread, and when the clock has been set. A restart would take that step for time spent off.
func (d *daemon) watchBulletins(ctx context.Context) {
	for ticks, since := time.Tick(clockCheck), time.Now(); ctx.Err() == nil; {
		now := time.Now()
		set := (now.Round(0).Sub(since) - now.Sub(since)).Abs() > clockCheck
		if set {
			since = now
		}
		if d.bulletins.saving.TryLock() {
			d.takeStandIn()
			d.bulletins.saving.Unlock()
		}
		d.locked(func() {
			if d.bulletins.unread != nil || set && d.core.Bulletins().Timed() {
				nudge(d.bulletins.unsaved)
			}
		})
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
}

// saveBulletinsAtStop is for a daemon that has halted.
func (d *daemon) saveBulletinsAtStop() {
	if d.core != nil && !d.core.Bulletins().Blank() {
		d.saveBulletinsSoon() // or else the last save stands
	}
}

func (d *daemon) saveBulletinsSoon() error {
	saved := make(chan error, 1)
	go func() { saved <- d.saveBulletins() }()
	select {
	case err := <-saved:
		return err
	case <-time.After(savePatience):
		return errStillSaving
	}
}

// unlessForgotten puts off a refusal that friends may yet prove wrong, as after a restore. It needs the mutex.
func (d *daemon) unlessForgotten(refusal error) error {
	if errors.Is(refusal, bulletin.ErrNotAllowed) || errors.Is(refusal, bulletin.ErrNoSuch) {
		return cmp.Or(d.mayLackBulletins(), refusal)
	}
	return refusal
}

// mayLackBulletins says why the board may lack what it once had. It needs the mutex.
func (d *daemon) mayLackBulletins() error {
	if closed := d.core.Status().Mail.Closed; closed != nil && closed.Behind {
		return closed
	}
	if err := d.bulletins.unread; err != nil {
		return &mail.Closed{Cause: fmt.Sprintf("its bulletins cannot be read (%v)", err)}
	}
	return nil
}

// changeOwn puts off a bulletin that could get a lower number than those before it. It needs the mutex.
func (d *daemon) changeOwn(now time.Duration, change func(*bulletin.Board, time.Duration) error) error {
	if err := d.mayLackBulletins(); err != nil && d.core.Bulletins().MayLackOwn() {
		return err
	}
	return d.unlessForgotten(change(d.core.Bulletins(), now))
}

// issue makes a change to this node's own bulletins, unless neither its disk nor a friend could take that. It answers once one
// of those has them, also if it has changed nothing, as the call may repeat one that had no answer.
func (d *daemon) issue(change func(*bulletin.Board, time.Duration) error) (err error) {
	d.awaitCheck()
	alone, kept := false, false
	d.locked(func() { alone, kept = d.alone(), d.core.Bulletins().Kept() })
	if alone && kept {
		if err := d.saveBulletinsSoon(); err != nil && err != errStillSaving {
			return fmt.Errorf("%w, and no friend is in reach: %v", mail.ErrDiskFull, err)
		}
	}
	var release func()
	if !d.event(func(now time.Duration) {
		release = d.core.Bulletins().Withhold()
		if err = d.changeOwn(now, change); err != nil {
			release()
		}
		kept = d.core.Bulletins().Kept()
	}) {
		return api.ErrStopping
	} else if err != nil && (kept || !errors.Is(err, bulletin.ErrNoSuch) && !errors.Is(err, bulletin.ErrKeyReused)) {
		return err
	}
	unsaved := d.saveBulletinsSoon() // keepBulletins tries again
	d.event(func(time.Duration) {
		if d.core.Bulletins().AskFriendsToKeep(); err == nil {
			release()
		}
	})
	return cmp.Or(d.awaitKept(unsaved), err)
}

// alone needs the mutex.
func (d *daemon) alone() bool {
	return !slices.ContainsFunc(d.core.Status().Friends, func(f node.FriendStatus) bool { return f.Up })
}

// awaitKept takes the result of the node's own save so far.
func (d *daemon) awaitKept(unsaved error) error {
	for end := time.Now().Add(folder.HangsAfter); ; time.Sleep(savePatience / 100) {
		kept, hopeless := false, true
		d.locked(func() {
			kept = d.core.Bulletins().Kept()
			hopeless = !kept && unsaved != nil && unsaved != errStillSaving && d.alone()
		})
		if kept {
			return nil
		} else if hopeless || time.Now().After(end) {
			return fmt.Errorf("%w: the change is in force, but no disk is known to have it, so a power cut could undo it: %v", mail.ErrInDoubt, cmp.Or(unsaved, errStillSaving))
		}
	}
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
	d.awaitCheck()
	for began := time.Now(); ; {
		var safe context.Context
		if !d.event(func(now time.Duration) {
			page, err = d.core.Bulletins().Read(now, after)
			if page.Missing && d.core.Bulletins().Arriving(now) {
				err = &mail.Closed{Cause: "a friend is still giving it its bulletins"}
			} else if page.Changed && d.core.Bulletins().Blank() { // what the cursor had in force may be lost, and not ended
				err = d.mayLackBulletins()
			}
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
