package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/folder"
	"harborline.example/voltmesh/internal/format1"
	"harborline.example/voltmesh/internal/store"
	"harborline.example/voltmesh/internal/upgrade"
)

// openFormat1 sets d.old if data/ has a store of format 1, and installs the new store if there is none yet.
// The node converts the mail once it runs. The old store is only read, and is removed when friends have the new log.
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
	d.old = &upgrade.Old{
		Read: func() *format1.Store { return format1.Read(file, info.Size()) },
		Discard: func() {
			file.Close()
			go func() { // freeing a large file takes a while
				os.Remove(path + ".damaged")
				if os.Remove(path) == nil {
					d.log.Print("friends hold the converted mail, so the store of format 1 is removed")
				}
			}()
		},
	}
	if _, err := os.Lstat(filepath.Join(data, store.DirName)); errors.Is(err, fs.ErrNotExist) {
		if err := d.beginUpgrade(d.old.Read()); err != nil {
			return nil, errors.Join(fmt.Errorf("converting %s, which is unchanged: %w", path, err), file.Close())
		}
	}
	return func() { file.Close() }, nil
}

func (d *daemon) beginUpgrade(old *format1.Store) error {
	// Only the new format leaves this file. So the old store has been put back, and lacks what came since.
	_, err := os.Lstat(filepath.Join(d.options.Dir, store.MarkFile))
	restored := err == nil
	switch {
	case restored:
		d.log.Print("the store is of format 1, although this node has run with a later one: asking friends for the rest")
	case old.Damage != "":
		d.log.Printf("converting the store of format 1, which is not whole (%s): asking friends for the rest", old.Damage)
	case old.Doubt():
		d.log.Print("converting the store of format 1, which cannot vouch for its history: mail that was waiting for this node may end as unknown")
	default:
		d.log.Print("converting the store of format 1")
	}
	if restored {
		old.Damage = "it is old"
	}
	return store.Build(d.options.Dir, old.Damage != "", func(add func(string, ...[]byte) error) error {
		return upgrade.Begin(d.settings.Membership.Certificate.Name, old, add)
	})
}
