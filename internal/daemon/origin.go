package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
)

// mountPoll is the pace at which a node looks for a disk that is not mounted.
const mountPoll = time.Second

// A mountSign follows [folder.Mount]. That is only a help, so a failure to write it stops nothing.
type mountSign struct {
	sync.Mutex // before the daemon's
	uncopied   bool
	owed       bool // that could not be written
	atBoot     folder.Sign
	hung       atomic.Bool // needs no lock
}

// folderSigns returns what adds them to an origin.
func (d *daemon) folderSigns() func(disk.Origin) disk.Origin {
	d.mount.Lock()
	defer d.mount.Unlock()
	dir := d.options.Dir
	mount := folder.ReadMount(dir)
	d.mount.atBoot = folder.SignHere(dir)
	d.mount.atBoot.ForgetEnd()
	if d.mount.uncopied = mount.Uncopied; !mount.Elsewhere {
		folder.NoteMount(dir, mount.Uncopied)
	}
	return func(origin disk.Origin) disk.Origin {
		d.mount.Lock()
		defer d.mount.Unlock()
		if mount.UncopiedElsewhere && (!origin.Unmounted || origin.Suspect == "") { // this store has what the other place had
			d.mount.raise(dir)
		}
		if origin.Unmounted {
			origin.Hidden, origin.Uncopied, origin.End = mount.Hidden, mount.UncopiedElsewhere, mount.EndElsewhere
		} else if mount.Elsewhere {
			d.mount.forget(dir)
		}
		return origin
	}
}

// write does not wait long for a disk that hangs.
func (s *mountSign) write(patience time.Duration, change func()) (finished bool) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.Lock()
		defer s.Unlock()
		change()
	}()
	select {
	case <-done:
		return true
	case <-time.After(patience):
		return false
	}
}

// noteUncopied comes before an answer that rests on the node's disk alone. It waits for a slow disk. One that has hung
// counts as failed, until it has finished a write.
func (d *daemon) noteUncopied() {
	if !d.mount.hung.Load() && !d.mount.write(folder.HangsAfter/2, func() { d.mount.raise(d.options.Dir) }) {
		d.mount.hung.Store(true)
		go d.mount.write(folder.HangsAfter, func() { d.mount.hung.Store(false) })
	}
}

// raise needs the lock.
func (s *mountSign) raise(dir string) {
	if !s.uncopied {
		s.uncopied = folder.NoteMount(dir, true) == nil
		s.owed = !s.uncopied
	}
}

// forget does without the other place, which may change the sign of this one. It needs the lock.
func (s *mountSign) forget(dir string) {
	folder.ForgetMount(dir)
	s.atBoot = folder.SignHere(dir)
}

// noteEnd ends the boot. A catch-up on the other place that finds all up to that end need not wait for this one.
func (d *daemon) noteEnd() {
	var end string
	d.locked(func() {
		if d.node != nil {
			end = d.node.End()
		}
		d.end()
	})
	d.mount.write(time.Second, func() {
		if end != "" {
			d.mount.atBoot.NoteEnd(end)
		} else if d.mount.owed {
			d.mount.raise(d.options.Dir)
		}
	})
}

// reviewUncopied ends that note once friends know of all. It begins one for mail that was taken with no friend knowing.
func (d *daemon) reviewUncopied() {
	if !d.mount.TryLock() { // its disk may hang
		return
	}
	defer d.mount.Unlock()
	still, alone := true, false
	d.locked(func() { still, alone = d.node == nil || d.node.Uncopied(), d.node != nil && d.node.SafeAlone() })
	if d.mount.owed = d.mount.owed && still; alone || d.mount.owed {
		d.mount.raise(d.options.Dir)
	} else if d.mount.uncopied && !still {
		d.mount.uncopied = false
		folder.NoteMount(d.options.Dir, false)
	}
}

// awaitMount ends the boot once the disk is back or is given up. If the node has opened without it, it is forgotten.
func (d *daemon) awaitMount(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(mountPoll):
		}
		if !folder.ReadMount(d.options.Dir).Elsewhere || d.store.Gone() {
			d.broken(errors.New("the disk of data/ has been mounted, unmounted or given up"))
			return
		}
		if status, err := d.Status(); err == nil && status.Node.Mail.CaughtUp {
			d.mount.Lock()
			defer d.mount.Unlock()
			d.mount.forget(d.options.Dir)
			return
		}
	}
}

// awaitProof gives data/ the node's name once the mail has opened, which it does not on a store that friends disown.
func (d *daemon) awaitProof(ctx context.Context, opened *store.Store) {
	for {
		if status, err := d.Status(); err == nil && status.Node.Mail.CaughtUp {
			d.locked(func() { d.unproven = false })
			if opened.NameOwner(d.settings.Membership.Certificate) == nil {
				os.Remove(filepath.Join(d.options.Dir, folder.VouchedFile))
				return
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(mountPoll):
		}
	}
}
