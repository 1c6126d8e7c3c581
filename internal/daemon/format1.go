package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/store"
	"harborline.example/voltmesh/internal/upgrade"
)

// openFormat1 sets d.old if data/ has a store of format 1, and installs the new store if there is none yet.
// The node converts the mail once it runs. The old store is only read, and is removed when that is done.
func (d *daemon) openFormat1() (release func(), _ error) {
	data := filepath.Join(d.options.Dir, folder.DataDir)
	path := filepath.Join(data, format1.FileName)
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	// A process that was killed in its last sync leaves a commit that can be read, and that a power cut would undo.
	_ = file.Sync() // a disk that fails here fails again below
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	read := func() *format1.Store { return format1.Read(file, info.Size()) }
	old := read()
	switch _, err = os.Lstat(filepath.Join(data, store.DirName)); {
	case slices.Contains(old.Holds, d.settings.Membership.Certificate.Name):
		err = errors.New("it is another node's, since it holds a copy for this one: move it away")
	case errors.Is(err, fs.ErrNotExist):
		err = d.beginUpgrade(old)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("converting %s, which is unchanged: %w", path, err), file.Close())
	}
	damaged := old.Damaged
	d.old = &upgrade.Old{Read: read, Discard: func() {
		file.Close()
		go d.removeFormat1(path, info, damaged) // freeing a large file takes a while
	}}
	return func() { file.Close() }, nil
}

// removeFormat1 removes nothing that was not read: another file in the store's place, or a damaged one.
func (d *daemon) removeFormat1(path string, read fs.FileInfo, damaged bool) {
	switch now, err := os.Stat(path); {
	case err != nil || !os.SameFile(now, read) || !now.ModTime().Equal(read.ModTime()):
	case damaged:
		if aside := fmt.Sprintf("%s.damaged-%d", path, time.Now().Unix()); os.Rename(path, aside) == nil {
			d.log.Printf("all that was intact in the store of format 1 is converted: %s is no longer used, and may be deleted", aside)
		}
	case os.Remove(path) == nil:
		d.log.Print("the mail is converted, so the store of format 1 is removed")
	}
}

func (d *daemon) beginUpgrade(old *format1.Store) error {
	if need, free := upgrade.Room(old), store.Free(d.options.Dir); free < need {
		return fmt.Errorf("there is no room: %d KiB are free, and %d are needed; the earlier version can still run", free>>10, need>>10)
	}
	// Only later formats leave this file. So the old store has been put back, and lacks what came since.
	_, err := os.Lstat(filepath.Join(d.options.Dir, store.MarkFile))
	restored := err == nil
	switch {
	case restored:
		d.log.Print("the store is of format 1, although this node has run with a later one: asking friends for the rest")
	case old.Damage != "":
		d.log.Printf("converting the store of format 1, which is not whole (%s): asking friends for the rest", old.Damage)
	default:
		d.log.Print("converting the store of format 1")
	}
	return store.Build(d.options.Dir, restored || old.Damage != "", func(add func(string, ...[]byte) error) error {
		return upgrade.Begin(d.settings.Membership.Certificate.Name, old, add)
	})
}
