package daemon

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// notices are all of the authority's that this process knows. They outlast a change of core, and a boot.
type notices struct {
	set     *identity.Notices
	unsaved chan struct{}
}

var _ node.NoticeKeeper = host{}

func (n *notices) nudge() { nudge(n.unsaved) }

// add takes the notices of a file, and has the other file brought up to date.
func (n *notices) add(read *identity.Notices) {
	for notice := range read.Snapshot() {
		n.set.Add(notice)
	}
	for _, decree := range read.Decrees() {
		n.set.AddDecree(decree)
	}
	n.nudge()
}

// noticesForCore has the node's own, even if a later one has overruled it.
func (d *daemon) noticesForCore() []identity.Notice {
	if own := d.settings.Membership.Notice; own != (identity.Notice{}) {
		return append(d.notices.set.All(), own)
	}
	return d.notices.set.All()
}

// newNode also boots a node whose keys the authority has replaced by themselves, so that its mail can be read. Its store is
// of the certificate's generation, so it hears that notice only from install, and warns as it did before the restart.
func (d *daemon) newNode(config node.Config, h host) (*node.Node, error) {
	n, err := node.New(d.eventAt, config, h)
	if !errors.Is(err, node.ErrOtherKeys) {
		return n, err
	}
	own := d.settings.Membership
	config.Notices = slices.DeleteFunc(slices.Clone(config.Notices), func(notice identity.Notice) bool {
		return notice.Keys == own.Certificate.Keys && notice.Generation > own.Notice.Generation
	})
	return node.New(d.eventAt, config, h)
}

// hasNotice is a [folder.Known]. The core has all that the process has, but perhaps for those of its own name: see newNode.
func (d *daemon) hasNotice(notice identity.Notice) (has bool) {
	d.locked(func() {
		has = notice.Name != d.settings.Membership.Certificate.Name && slices.Contains(d.notices.set.Of(notice.Name), notice)
	})
	return has
}

// announce needs the mutex. The notices are genuine, and the core keeps as many as a set does.
func (d *daemon) announce(now time.Duration, set *identity.Notices) {
	for notice := range set.Snapshot() {
		d.core.Announce(now, notice)
	}
	for _, decree := range slices.Backward(set.Decrees()) { // a withdrawal before its delegation
		d.core.Proclaim(now, decree)
	}
}

func (h host) Decreed(decree identity.Decree) {
	if news, _ := h.d.notices.set.AddDecree(decree); news {
		h.d.notices.nudge()
	}
}

func (h host) Noticed(notice identity.Notice) {
	d := h.d
	had, revoked := slices.ContainsFunc(d.notices.set.Of(notice.Name), notice.Is), d.notices.set.Revoked(notice.Name)
	if news, _ := d.notices.set.Add(notice); !news {
		return
	}
	switch own := d.settings.Membership.Certificate; {
	case revoked == d.notices.set.Revoked(notice.Name) && (had || notice.Generation < d.notices.set.Generation(notice.Name)): // only a date is new
	case notice.Name == own.Name && d.notices.set.Overrule(own):
		d.log.Printf("the authority has taken the name %s from this node's keys", own.Name)
	case d.notices.set.Revoked(notice.Name):
		d.log.Printf("the authority has revoked %s", notice.Name)
	default:
		d.log.Printf("the authority has given %s to new keys", notice.Name)
	}
	d.notices.nudge()
}

// toSave returns nil if there are none.
func (n *notices) toSave() (iter.Seq[identity.Notice], []identity.Decree) {
	if len(n.set.Names())+len(n.set.Decrees()) == 0 {
		return nil, nil
	}
	return n.set.Snapshot(), slices.Clone(n.set.Decrees())
}

func (d *daemon) saveNotices(all iter.Seq[identity.Notice], decrees []identity.Decree) error {
	if all == nil {
		return nil
	}
	inFolder, inData := d.settings.KeepNotices(d.options.Dir, all, decrees...)
	if inData == nil {
		d.unsound.set("saving the notices", nil)
	} else {
		d.unsound.set("saving the notices", inFolder)
	}
	return errors.Join(inFolder, inData)
}

func (d *daemon) keepNotices(ctx context.Context) {
	folder.ReserveForNotices(d.options.Dir)
	d.keepSaved(ctx, "notices", d.notices.unsaved, func() error {
		var all iter.Seq[identity.Notice]
		var decrees []identity.Decree
		d.locked(func() { all, decrees = d.notices.toSave() })
		return d.saveNotices(all, decrees)
	})
}

// keepSaved saves after each nudge, and keeps trying while the disks fail.
func (d *daemon) keepSaved(ctx context.Context, what string, unsaved <-chan struct{}, save func() error) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-unsaved:
		case <-again:
		}
		if err := save(); err == nil {
			again = nil
		} else {
			if again == nil {
				d.log.Printf("the %s are in force, but not saved yet: %v", what, err)
			}
			again = time.After(reopenPause)
		}
	}
}

// readDataNotices takes those that a command could save only there. It leaves data/ alone until the store in it has been read.
func (d *daemon) readDataNotices() {
	opened := false
	if d.locked(func() { opened = d.node != nil }); opened {
		notices, err := d.settings.NoticesInData(d.options.Dir, d.hasNotice)
		d.noteRead("notices in data/", err)
		d.event(func(now time.Duration) { d.announce(now, notices) })
	}
}
