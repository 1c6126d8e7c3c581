package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/folder"
)

// mountPoll is the pace at which a node looks for a disk that is not mounted.
const mountPoll = time.Second

// folderSigns must be called before the store is opened, which removes some. It returns what adds them to an origin.
func (d *daemon) folderSigns() func(disk.Origin) disk.Origin {
	dir := d.options.Dir
	_, err := os.Stat(filepath.Join(dir, folder.RestoredFile))
	unmounted := folder.Unmounted(dir)
	if !unmounted {
		folder.NoteMount(dir) // it is only a help
	}
	return func(origin disk.Origin) disk.Origin {
		origin.Restored, origin.Unmounted = err == nil, unmounted
		return origin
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
		if !folder.Unmounted(d.options.Dir) {
			d.broken(errors.New("the disk of data/ has been mounted or given up"))
			return
		}
		if status, err := d.Status(); err == nil && status.Node.Mail.CaughtUp {
			folder.NoteMount(d.options.Dir)
			return
		}
	}
}
