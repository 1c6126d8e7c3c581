package daemon

import (
	"context"
	"path/filepath"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
)

// A standIn is a file in data/ that has the bulletins while the node's folder takes no writes.
type standIn struct {
	early []byte // as it was before the store opened, for the first core
	// These need the lock for saving.
	taken bool // the board has all that it held once the store was open
	used  bool
}

func (d *daemon) standInFile() folder.Small {
	return folder.Small{Path: filepath.Join(d.options.Dir, folder.DataDir, folder.BulletinsFile)}
}

// standInPatience is short, as bulletins do not wait for that disk.
const standInPatience = time.Second

func (d *daemon) readStandIn() ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), standInPatience)
	defer cancel()
	return d.standInFile().Read(ctx)
}

// takeStandIn reports whether the file may be written. Until the store is open, data/ may not be on its disk.
func (d *daemon) takeStandIn() bool {
	s, opened := &d.bulletins.standIn, false
	if s.taken || !d.locked(func() { opened = d.node != nil }) || !opened {
		return s.taken
	}
	if saved, err := d.readStandIn(); err == nil {
		s.used = len(saved) > 0
		s.taken = !s.used || d.event(func(now time.Duration) {
			d.core.Bulletins().Load(now, time.Now(), saved)
			nudge(d.bulletins.unsaved)
		})
	}
	return s.taken
}

// keepStandIn follows a save in the folder, and returns its error unless the stand-in has made up for that.
func (d *daemon) keepStandIn(saved []byte, inFolder error) error {
	ctx, cancel := context.WithTimeout(context.Background(), standInPatience)
	defer cancel()
	s := &d.bulletins.standIn
	if inFolder == nil {
		s.used = s.used && d.standInFile().Save(ctx, nil) != nil
		return nil
	}
	only, cancel := context.WithTimeout(context.Background(), folder.HangsAfter) // no other file can have them
	defer cancel()
	if s.used = true; d.standInFile().Save(only, saved) == nil {
		return nil
	}
	return inFolder
}
