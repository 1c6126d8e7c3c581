package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/host/store"
	"harborline.example/voltmesh/internal/migrate"
	"harborline.example/voltmesh/internal/migrate/format1"
)

// format1Tries is how often a store of format 1 is read before a read error is taken for a bad sector.
const format1Tries = 7

// format1Pause is the first between the later tries. They grow rare, as a failing disk may hang on each.
const format1Pause = 15 * time.Second

// An oldStore is the file of format 1, and what was last made of it.
type oldStore struct {
	file   *os.File
	info   fs.FileInfo
	unused *format1.Store // a reading that nobody has had yet

	damaged bool
	failure error
}

func openOldStore(path string) (*oldStore, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	// A process that was killed in its last sync leaves a commit that can be read, and that a power cut would undo.
	_ = file.Sync() // a disk that fails here fails again below
	s := &oldStore{file: file}
	if s.info, err = file.Stat(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.unused = s.read()
	return s, nil
}

func (s *oldStore) read() (old *format1.Store) {
	if old, s.unused = s.unused, nil; old == nil {
		old = format1.Read(s.file, s.info.Size())
	}
	s.damaged, s.failure = old.Damaged, old.Failure
	return old
}

var errAbsentDisk = errors.New("mount it, or if it is gone for good, take it out of that file")

// checkFormat1Disk keeps a store that lies under a mount point from being converted in place of the one on the disk.
// The first release left nothing outside data/ that could show it to be old.
func checkFormat1Disk(dir, table string) error {
	if !store.Unconverted(dir) {
		return nil
	}
	if file := folder.AbsentDisk(dir, table); file != "" {
		return fmt.Errorf("%s has a disk for data/ that is not mounted, so the store of format 1 there may be old: %w", file, errAbsentDisk)
	}
	return nil
}

// openFormat1 sets d.old if data/ has a store of format 1, and installs the new store if there is none yet.
// The node converts the mail once it runs. The old store is only read, and is removed when that is done.
func (d *daemon) openFormat1() (release func(), _ error) {
	data := filepath.Join(d.options.Dir, folder.DataDir)
	path := filepath.Join(data, format1.FileName)
	_, err := os.Lstat(filepath.Join(data, store.DirName))
	first := errors.Is(err, fs.ErrNotExist)
	_, foreign := store.BuiltBy(d.options.Dir, d.settings.Membership.Certificate)
	s, err := openOldStore(path)
	for try := 1; err == nil && s.failure != nil && try < format1Tries; try++ {
		d.log.Printf("the store of format 1 cannot be read (%v): trying again", s.failure)
		s.file.Close()
		select {
		case <-d.ended:
			return nil, s.failure
		case <-time.After(reopenPause):
		}
		if s, err = openOldStore(path); err != nil {
			return nil, err
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return func() {}, nil
	} else if err != nil {
		return nil, err
	}
	switch {
	case slices.Contains(s.unused.Holds, d.settings.Membership.Certificate.Name):
		err = errors.New("it is another node's, since it holds a copy for this one: move it away")
	case foreign:
		var aside string
		if aside, err = store.SetAside(d.options.Dir); err == nil {
			d.log.Printf("another node has been started on this data/: what it added is now in %s, which is not used and may be deleted", aside)
			err = d.beginUpgrade(s.unused)
		}
	case first:
		err = d.beginUpgrade(s.unused)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("converting %s, which is unchanged: %w", path, err), s.file.Close())
	}
	var once sync.Once
	read := func() *format1.Store {
		old := s.read()
		if old.Failure != nil {
			once.Do(func() { go d.awaitFormat1(path, format1Pause) })
		}
		return old
	}
	d.old = &migrate.Old{Read: read, Own: store.Vouched(d.options.Dir), Discard: func() { go d.removeFormat1(s) }} // freeing a large file takes a while
	return func() { s.file.Close() }, nil
}

// awaitFormat1 has the node boot again once a store that gave read errors gives none, or has been moved away.
func (d *daemon) awaitFormat1(path string, pause time.Duration) {
	for ; ; pause = min(2*pause, time.Hour) {
		select {
		case <-d.ended:
			return
		case <-time.After(pause):
		}
		s, err := openOldStore(path)
		if err == nil {
			s.file.Close()
			err = s.failure
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			d.stop(errors.New("the store of format 1 no longer gives read errors"))
			return
		}
	}
}

// removeFormat1 removes nothing that was not read whole.
func (d *daemon) removeFormat1(s *oldStore) {
	path := s.file.Name()
	s.file.Close()
	switch now, err := os.Stat(path); {
	case err != nil || !os.SameFile(now, s.info) || !now.ModTime().Equal(s.info.ModTime()): // the next start reads that
	case s.failure != nil:
		d.log.Printf("a part of the store of format 1 could not be read (%v): it is tried again until it is moved away", s.failure)
	case s.damaged:
		if aside := fmt.Sprintf("%s.damaged-%d", path, time.Now().Unix()); os.Rename(path, aside) == nil {
			d.log.Printf("all that was intact in the store of format 1 is converted: %s is no longer used, and may be deleted", aside)
		}
	case os.Remove(path) == nil:
		d.log.Print("the mail is converted, so the store of format 1 is removed")
	}
}

func (d *daemon) beginUpgrade(old *format1.Store) error {
	if need, free := migrate.Room(old), store.Free(d.options.Dir); free < need {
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
	return store.Build(d.options.Dir, d.settings.Membership.Certificate, restored || old.Damage != "", func(add func(string, ...[]byte) error) error {
		return migrate.Begin(d.settings.Membership.Certificate.Name, old, add)
	})
}
