package store

import (
	"errors"
	"os"
	"path/filepath"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
)

const asideDir = DirName + ".new"

// Build makes a whole store beside whatever data/ holds, and installs it with one rename. There must be no store of
// this format yet. Each call of add appends to a log and syncs. The store opens as damaged if suspect is set, and as
// empty if it has no own log. A Build that fails or is cut short has installed nothing, or everything.
func Build(nodeDir string, builder identity.Certificate, suspect bool, fill func(add func(log string, records ...[]byte) error) error) error {
	data := filepath.Join(nodeDir, folder.DataDir)
	aside := filepath.Join(data, asideDir)
	if err := errors.Join(os.RemoveAll(aside), folder.MakeDir(aside)); err != nil {
		return explain(err)
	}
	defer os.RemoveAll(aside)
	s := newStore(files{dir: aside, arrears: newArrears()}, Events{})
	err := fill(func(name string, records ...[]byte) error {
		if _, err := check(name, disk.Write{Append: records}); err != nil {
			return err
		}
		l, err := s.append(s.log(name), records)
		s.logs[name] = l
		return err
	})
	if err == nil {
		err = s.files.touch(s.files.path(builderFile(builder)))
	}
	if err == nil {
		err = s.seal(suspect)
	}
	if err == nil {
		err = s.files.markFormat()
	}
	if err == nil && !suspect { // or a crash here would take the sign along
		err = removeMark(nodeDir)
	}
	if err == nil {
		err = os.Rename(aside, filepath.Join(data, DirName))
	}
	if err == nil {
		err = folder.SyncDir(data)
	}
	return explain(err)
}

// Free is the room that the disk has for [Build].
func Free(nodeDir string) int64 {
	data := filepath.Join(nodeDir, folder.DataDir)
	os.RemoveAll(filepath.Join(data, asideDir)) // what a crash has left
	_, _, free := statDisk(data)
	return free
}

// seal writes the heads of a store that is being built.
func (s *Store) seal(suspect bool) error {
	if len(s.logs) > maxLogs {
		return errTooManyLogs
	}
	file, err := s.files.open(s.files.headsPath(), os.O_CREATE)
	if err != nil {
		return err
	}
	defer file.Close()
	if s.heads.header, err = s.heads.header.claimFile(file); err != nil {
		return err
	}
	if suspect {
		s.heads.header.cause = damaged
	}
	return errors.Join(writeAndSync(file, (&survey{logs: s.logs}).image(s.heads)), s.files.syncDir(s.files.dir))
}
