package folder

import (
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// The store of an early release does not say whose it is. But the times of its files show whether the node last wrote
// them where they lie, beside its key.

// MovedFile lies in data/, and keeps what the times of that folder showed, as the first change to it destroys them.
const MovedFile = "store-1.moved"

// oneCommand is how far apart a command such as cp or chown reaches the small files of a folder.
const oneCommand = 2 * time.Second

// times are zero for a file that is not there, and born is if the system does not say.
type times struct {
	born, written, changed time.Time
	size                   int64
	link                   bool
}

func timesOf(path string) times {
	var stat unix.Stat_t
	if unix.Lstat(path, &stat) != nil {
		return times{}
	}
	return times{birth(path), time.Unix(stat.Mtim.Unix()), time.Unix(stat.Ctim.Unix()), stat.Size, stat.Mode&unix.S_IFMT == unix.S_IFLNK}
}

// placed reports whether the file has been renamed, linked, or copied with its times, since it was last written.
func (t times) placed() bool { return t.link || t.changed.After(t.written) }

// poured reports whether all of the file was written as it was made, as a plain copy is, at a megabyte a second or more.
func (t times) poured() bool {
	return t.written.Sub(t.born) < oneCommand+time.Duration(t.size)*time.Microsecond
}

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

// Moved reports whether that file of data/ was not last written beside the node's key, and has not come with it either.
// A file that was made only after its contents' node had run, by ranBy, may have been written over in place.
// Nothing shows any of this of a file on another disk. It must be called before data/ is changed, and may write a [MovedFile].
func Moved(dir, name string, ranBy time.Time) bool {
	data := filepath.Join(dir, DataDir)
	key, place, file := timesOf(filepath.Join(dir, KeyFile)), timesOf(data), timesOf(filepath.Join(data, name))
	note := filepath.Join(data, MovedFile)
	switch _, err := os.Lstat(note); {
	case err == nil, apart(dir):
		return true
	case place.placed() && place.changed.After(file.written) && !place.cameWith(key):
		if os.WriteFile(note, nil, 0o600) == nil { // a disk that refuses it takes no other new file either
			SyncDir(data)
		}
		return true
	case file.placed() || file.poured():
		return !file.cameWith(key)
	}
	return key.changed.After(file.written) || file.born.After(ranBy)
}
