package daemon

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/api"
	"harborline.example/voltmesh/internal/apps/spare"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

const (
	// friendsPause is the pace of tries while the log lacks a change of the friends.
	friendsPause = time.Second
	// radioPatience keeps new entries off a radio while its links begin, which can take all of its airtime.
	radioPatience = 10 * time.Minute
)

// sealing allows one backup at a time, since each takes 32 MiB.
var sealing sync.Mutex

// The methods below are [api.Backups].

func (d *daemon) Overheard(token access.Digest) bool { return folder.Overheard(d.options.Dir, token) }

func (d *daemon) NoteOverheard(token access.Digest) error {
	return folder.NoteOverheard(d.options.Dir, token)
}

// Backup gives none that it could not note.
func (d *daemon) Backup(passphrase, by, from string) (client.Backup, error) {
	sealing.Lock()
	defer sealing.Unlock()
	backup, err := folder.NewBackup(d.options.Dir)
	if err != nil {
		return client.Backup{}, err
	}
	text, err := backup.Seal(passphrase)
	if err == nil {
		err = d.noteBackup(aClient, spare.Backup{At: time.Now(), By: by, From: from, Friends: backup.Friends})
	}
	if err == nil {
		err = d.read(d.heedLog)
	}
	return client.Backup{Name: string(backup.Name), Text: text}, err
}

func (d *daemon) noteBackup(who caller, b spare.Backup) error {
	err := d.changeFor(who, func(now time.Duration, done func(error)) { spare.NoteBackup(d.node, now, b, done) })
	if err == nil {
		d.log.Printf("a backup with the node's key was made for %s, at %s", b.By, b.From)
	}
	return err
}

// backups needs the mutex, and a node.
func (d *daemon) backups(now time.Duration) (notes []client.BackupNote) {
	all, _ := spare.Backups(d.node, now) // the status says if the mail is closed
	for _, b := range all {
		notes = append(notes, client.BackupNote(b))
	}
	return notes
}

// keepFriendsLogged follows the settings until ctx ends. It also notes the backup that the node gave as it joined, once there is a log.
func (d *daemon) keepFriendsLogged(ctx context.Context) {
	for ctx.Err() == nil {
		if d.joinedWith != nil && d.noteBackup(upkeep, *d.joinedWith) == nil {
			d.joinedWith = nil
		}
		var opened, edited <-chan struct{}
		d.locked(func() { opened, edited = d.pages.opened.next(), d.friends.edited.next() })
		var again <-chan time.Time
		behind, err := d.logFriends()
		if _, closed := errors.AsType[*mail.Closed](err); closed || d.halted.Load() {
			err = nil
		}
		if d.unsound.set("adding the friends that the backup lacked", err); behind || err != nil {
			again = time.After(friendsPause)
		}
		select {
		case <-ctx.Done():
		case <-opened:
		case <-edited:
		case <-again:
		}
	}
}

// logFriends reports whether the log was behind. A restored folder first takes the friends that only the log has.
func (d *daemon) logFriends() (behind bool, _ error) {
	var logged map[identity.Name]string
	read := func(now time.Duration) (err error) { logged, err = spare.Friends(d.node, now); return err }
	if folder.MayLackFriends(d.options.Dir) {
		if err := d.read(read); err != nil {
			return false, err
		} else if err := d.regainFriends(logged); err != nil {
			return false, err
		}
	}
	err := d.read(func(now time.Duration) error {
		configured := map[identity.Name]string{}
		for _, f := range d.friends.list {
			configured[f.Certificate.Name] = f.Entry(d.settings.Membership.Network)
		}
		if err := read(now); err != nil {
			return err
		}
		// With no link, an entry would only be a write that lacks its copy.
		waits := !slices.ContainsFunc(d.friends.list, func(f *friend) bool { return f.up }) || now < radioPatience && d.friends.radios() != nil
		for _, name := range spare.Changed(logged, configured) {
			if behind = true; !waits || configured[name] == "" {
				spare.SetFriend(d.node, now, name, configured[name], func(error) {}) // the next look finds a refusal
			}
		}
		return nil
	})
	return behind, err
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
