package folder

import (
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// A store of format 2 does not say whose it is. But the times of its files show whether the node last wrote
// them where they lie, beside its key.

// oneCommand is how far apart a command such as cp or chown reaches the small files of a folder.
const oneCommand = 2 * time.Second

// times are zero for a file that is not there, and born is if the system does not say.
type times struct {
	born, written, changed time.Time
	link                   bool
}

func timesOf(path string) times {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return times{}
	}
	return times{birth(path), time.Unix(stat.Mtim.Unix()), time.Unix(stat.Ctim.Unix()), stat.Mode&unix.S_IFMT == unix.S_IFLNK}
}

// placed reports whether the file has been renamed, linked, or copied with its times, since it was last written.
func (t times) placed() bool { return t.link || t.changed.After(t.written) }

// changedAfter reports whether a folder was there at that time, and has gained or lost a file since.
func (t times) changedAfter(then time.Time) bool {
	return !t.born.IsZero() && !t.born.After(then) && t.written.After(then)
}

func (t times) cameWith(key times) bool { return t.changed.Sub(key.changed).Abs() < oneCommand }

// PutBesideKey reports whether a file that the node writes as it runs is missing, or has been put in the folder since, and not with the key.
func PutBesideKey(dir, name string) bool {
	file := timesOf(filepath.Join(dir, name))
	return file.written.IsZero() || file.placed() && !file.cameWith(timesOf(filepath.Join(dir, KeyFile)))
}
