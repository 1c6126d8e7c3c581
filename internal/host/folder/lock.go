package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Whoever edits a folder locks the directory for a moment. A running node locks its key file, and marks the directory
// where the system can, since a key that is lost and put back is another file. The kernel holds all these, so they
// need no room on the disk and end with their process.

// ErrRunning refuses a second node on one folder.
var ErrRunning = errors.New("another node is already running on this folder")

// Claim loads the folder for a node that is about to run, and keeps other nodes out of it until the claim is closed.
// An edit is either in what it returns, or finds the node Running.
func Claim(dir string) (n Node, claim io.Closer, err error) {
	err = holding(dir, func() (err error) {
		if n, err = Load(dir); err == nil {
			claim, err = claimFolder(dir)
		}
		if err == nil { // settings that the node did not get to complete may lack a friend, as those of a backup may
			os.Rename(filepath.Join(dir, settingsLostFile), filepath.Join(dir, RestoredFile)) // a sign that stays can only keep a friend
		}
		return err
	})
	return n, claim, err
}

// ClaimAgain is for a running node whose disk may have been mounted anew. It fails with ErrRunning while the node's claim holds.
func ClaimAgain(dir string) (claim io.Closer, err error) {
	err = holding(dir, func() (err error) { claim, err = claimFolder(dir); return err })
	return claim, err
}

// Running reports whether a node has claimed the folder.
func Running(dir string) (yes bool) {
	holding(dir, func() error { yes = running(dir); return nil })
	return yes
}

func running(dir string) bool {
	claim, err := claimFolder(dir)
	if err == nil {
		claim.Close()
	}
	return errors.Is(err, ErrRunning)
}

type locks struct{ key, dir io.Closer }

func (c locks) Close() error { return errors.Join(c.key.Close(), c.dir.Close()) }

// claimFolder needs the lock of an edit.
func claimFolder(dir string) (io.Closer, error) {
	marked, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	var key io.Closer
	if err = unix.EWOULDBLOCK; markAlone(marked) {
		key, err = lock(filepath.Join(dir, KeyFile), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err == nil {
		return locks{key, marked}, nil
	}
	if marked.Close(); errors.Is(err, unix.EWOULDBLOCK) {
		err = fmt.Errorf("%s: %w; stop it first, or give this node a folder of its own with --dir", dir, ErrRunning)
	}
	return nil, err
}

// ClaimInbox makes the caller the only command that hands on and frees the node's mail, since two would each hand on all of it.
// The lock is on the token, which every client can read, and needs no room on the disk.
func ClaimInbox(dir string) (release func(), _ error) {
	held, err := lock(filepath.Join(dir, TokenFile), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.New(`another "inbox" with --ack or --exec is reading this node's mail, so this one reads none`)
	} else if err != nil {
		return nil, err
	}
	return func() { held.Close() }, nil
}

// editing runs an edit, and returns its result only if what that has read and written is on the disk. An error of the disk
// says nothing of the folder, and so needs no such proof.
func editing(dir string, edit func() error) error {
	return holding(dir, func() error {
		err := edit()
		if Unreadable(err) {
			return err
		}
		unsettled := settle(filepath.Join(dir, issuedDir)) // only an authority has one
		if errors.Is(unsettled, fs.ErrNotExist) {
			unsettled = nil
		}
		return cmp.Or(unsettled, settle(dir), err)
	})
}

// holding takes the lock of an edit, for work that must go on when the disk fails.
func holding(dir string, edit func() error) error {
	held, err := lock(dir, unix.LOCK_EX)
	if errors.Is(err, fs.ErrNotExist) {
		return noNode(dir)
	}
	if err != nil {
		return err
	}
	defer held.Close()
	return edit()
}

func lock(path string, how int) (io.Closer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), how); err != nil {
		file.Close()
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return file, nil
}

// ClaimReader is ClaimInbox for a named reader. Each name locks one byte of the same file.
func ClaimReader(dir, name string) (release func(), _ error) {
	file, err := os.OpenFile(filepath.Join(dir, TokenFile), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), setLock, byteOf(name, unix.F_WRLCK)); err != nil {
		file.Close()
		return nil, fmt.Errorf(`another "inbox" with --ack or --exec is reading as %s, so this one reads none (%w)`, name, err)
	}
	return func() { file.Close() }, nil
}
