package daemon

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/spare"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// friendsPause is the pace of tries while the log lacks a change of the friends.
	friendsPause = time.Second
	// Entries go one at a time over slow links, and not while those begin, which can take all of a radio's airtime.
	slowFriendsPause = 30 * time.Second
	slowStart        = 10 * time.Minute
	slowKbitPerS     = 256
	// A longer list, as at a first start or an upgrade, also waits and then goes in parts. Links that seem quick may share
	// a channel, which the starts of a whole street have just filled.
	shortList = 4
)

// keepFriendsLogged follows the settings until ctx ends. It also notes the backup that the node gave as it joined, once there is a log.
func (d *daemon) keepFriendsLogged(ctx context.Context) {
	for ctx.Err() == nil {
		if d.joinedWith != nil && d.noteBackup(upkeep, *d.joinedWith) == nil {
			d.joinedWith = nil
		}
		var opened, edited <-chan struct{}
		d.locked(func() { opened, edited = d.pages.opened.next(), d.friends.edited.next() })
		var again <-chan time.Time
		wait, err := d.logFriends()
		if d.logUnnoted() != nil {
			wait = max(wait, reopenPause)
		}
		if _, closed := errors.AsType[*mail.Closed](err); closed || d.halted.Load() {
			err = nil
		}
		if d.unsound.set("adding the friends that the backup lacked", err); wait > 0 || err != nil {
			again = time.After(max(wait, friendsPause))
		}
		select {
		case <-ctx.Done():
		case <-opened:
		case <-edited:
		case <-again:
		}
	}
}

// logFriends returns when to look again, or 0 if the log had all. A restored folder first takes the friends that only the log has.
func (d *daemon) logFriends() (wait time.Duration, _ error) {
	var logged map[identity.Name]string
	read := func(now time.Duration) (err error) { logged, err = spare.Friends(d.node, now); return err }
	if folder.MayLackFriends(d.options.Dir) {
		if err := d.read(read); err != nil {
			return 0, err
		} else if d.changeFor(upkeep, func(now time.Duration, done func(error)) { d.logForwards(now, true, done) }) != nil {
			return friendsPause, nil // the status says what keeps the log from it
		} else if err := d.regainFriends(logged); err != nil {
			return 0, err
		}
	}
	removals, err := folder.Removals(d.options.Dir)
	if err != nil {
		return 0, err
	}
	err = d.read(func(now time.Duration) error {
		configured := map[identity.Name]string{}
		for _, f := range d.friends.list {
			configured[f.Certificate.Name] = f.Entry(d.settings.Membership.Network, removals[f.Certificate.Name])
		}
		if err := read(now); err != nil {
			return err
		}
		if change, _ := spare.ForwardsChange(d.node, now, d.configuredForwards(), false); len(change.Put)+len(change.Delete) > 0 {
			if wait = friendsPause; slices.ContainsFunc(d.friends.list, func(f *friend) bool { return f.up }) {
				d.logForwards(now, false, func(error) {}) // the next look finds a refusal
			}
		}
		changed := spare.Changed(logged, configured)
		pause, most := d.friendsPace(now, len(changed))
		// A backup is likeliest to lack a new friend, so that waits behind no long list.
		if fresh := slices.DeleteFunc(slices.Clone(changed), d.friends.hadAtStart); len(fresh) > 0 && most < len(changed) {
			if soon, some := d.friendsPace(now, len(fresh)); some > 0 {
				changed, pause, most = fresh, soon, some
			}
		}
		for _, name := range changed {
			if wait = pause; configured[name] != "" {
				if most--; most < 0 {
					continue
				}
			}
			spare.SetFriend(d.node, now, name, configured[name], func(error) {}) // the next look finds a refusal
		}
		return nil
	})
	return wait, err
}

// friendsPace says how many of so many entries may be written now, and when more may. It needs the mutex, and an open log.
func (d *daemon) friendsPace(now time.Duration, entries int) (pause time.Duration, most int) {
	const bytesEach = 512
	tables, _ := d.node.State(now)
	isSlow := func(kbitPerS int) bool { return 0 < kbitPerS && kbitPerS < slowKbitPerS }
	if !slices.ContainsFunc(d.friends.list, func(f *friend) bool { return f.up }) { // an entry would only be a write that lacks its copy
		return friendsPause, 0
	}
	return entriesPace(now, entries, d.friends.radios() == nil && tables.CopiesQuickly(now, entries*bytesEach) &&
		!slices.ContainsFunc(d.friends.list, func(f *friend) bool { return isSlow(f.KbitPerS) || isSlow(f.CapKbitPerS) }))
}

// entriesPace is friendsPace for a node that has a link.
func entriesPace(now time.Duration, entries int, quickLinks bool) (pause time.Duration, most int) {
	switch {
	case quickLinks && entries <= shortList:
		return friendsPause, entries
	case now < slowStart:
		return slowFriendsPause, 0
	case quickLinks:
		return slowFriendsPause, entries / shortList
	}
	return slowFriendsPause, 1
}

func (d *daemon) regainFriends(logged map[identity.Name]string) error {
	for _, name := range spare.Changed(logged, nil) {
		switch regained, err := folder.RegainFriend(d.options.Dir, name, logged[name]); {
		case errors.Is(err, folder.ErrNotRegained):
			d.log.Printf("%s was a friend that the backup lacked, and %v", name, err)
		case err != nil:
			return err
		case regained:
			d.log.Printf("%s is a friend again, which the backup lacked", name)
		}
	}
	if err := d.Reload(); err != nil && !errors.Is(err, api.ErrNoWiFi) {
		return err
	}
	return folder.FriendsRegained(d.options.Dir)
}

func (d *daemon) configuredForwards() (all []spare.Forward) {
	for _, f := range d.latest.Load().Forwards {
		all = append(all, spare.Forward{Name: f.Name, Person: f.Person})
	}
	return all
}

// logForwards needs the mutex, and a node.
func (d *daemon) logForwards(now time.Duration, restored bool, done func(error)) {
	if change, err := spare.ForwardsChange(d.node, now, d.configuredForwards(), restored); err != nil || len(change.Put)+len(change.Delete) == 0 {
		done(err)
	} else {
		d.node.Commit(now, change, done)
	}
}

// lostForwards needs the mutex, and a node.
func (d *daemon) lostForwards(now time.Duration) (texts []string) {
	for _, f := range spare.LostForwards(d.node, now, d.configuredForwards()) {
		remove := "voltmesh reader remove " + f.Name
		if f.Person != "" {
			remove += " --person " + f.Person
		}
		texts = append(texts, fmt.Sprintf(`%s (it is newer than the backup that was restored: add it to %s again, or run "%s")`, f.Name, folder.SettingsFile, remove))
	}
	return texts
}
