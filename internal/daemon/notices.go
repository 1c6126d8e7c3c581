package daemon

import (
	"context"
	"time"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

// notices are all of the authority's that this boot knows. They outlast a change of core.
type notices struct {
	set     *identity.Notices
	unsaved chan struct{}
}

var _ node.NoticeKeeper = host{}

func (d *daemon) loadNotices() {
	set, err := d.settings.Notices(d.options.Dir)
	if err != nil {
		d.log.Printf("the notices cannot be read (%v): they will come from friends again", err)
	}
	d.notices = notices{set, make(chan struct{}, 1)}
}

// noticesForCore has the node's own, even if a later one has overruled it.
func (d *daemon) noticesForCore() []identity.Notice {
	if own := d.settings.Membership.Notice; own != (identity.Notice{}) {
		return append(d.notices.set.All(), own)
	}
	return d.notices.set.All()
}

// announce needs the mutex. The notices are genuine, and the core keeps as many as a set does.
func (d *daemon) announce(now time.Duration, set *identity.Notices) {
	for _, notice := range set.All() {
		d.core.Announce(now, notice)
	}
}

func (h host) Noticed(notice identity.Notice) {
	d := h.d
	if news, _ := d.notices.set.Add(notice); !news {
		return
	}
	switch own := d.settings.Membership.Certificate; {
	case notice.Name == own.Name && d.notices.set.Overrule(own):
		d.log.Printf("the authority has taken the name %s from this node's keys", own.Name)
	case d.notices.set.Revoked(notice.Name):
		d.log.Printf("the authority has revoked %s", notice.Name)
	default:
		d.log.Printf("the authority has given %s to new keys", notice.Name)
	}
	select {
	case d.notices.unsaved <- struct{}{}:
	default:
	}
}

// saveNotices keeps trying while the disk fails.
func (d *daemon) saveNotices(ctx context.Context) {
	var again <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.notices.unsaved:
		case <-again:
		}
		var all []identity.Notice
		if !d.locked(func() { all = d.notices.set.All() }) {
			return
		}
		if _, err := d.settings.Announce(d.options.Dir, all...); err == nil {
			again = nil
		} else {
			if again == nil {
				d.log.Printf("the notices are in force, but not saved yet: %v", err)
			}
			again = time.After(reopenPause)
		}
	}
}
