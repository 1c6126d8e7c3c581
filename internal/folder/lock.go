package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// There are two locks. Whoever edits a folder locks the directory for a moment. A running node locks its key file,
// which is never replaced. The kernel holds both, so they need no room on the disk and end with their process.

// ErrRunning refuses a second node on one folder.
var ErrRunning = errors.New("another node is already running on this folder")

// Claim loads the folder for a node that is about to run, and keeps other nodes out of it until the claim is closed.
// An edit is either in what it returns, or finds the node Running.
func Claim(dir string) (n Node, claim io.Closer, err error) {
	err = editing(dir, func() (err error) {
		if n, err = Load(dir); err == nil {
			claim, err = lockKey(dir)
		}
		return err
	})
	return n, claim, err
}

// Running reports whether a node has claimed the folder.
func Running(dir string) bool {
	return errors.Is(editing(dir, func() error {
		claim, err := lockKey(dir)
		if err == nil {
			claim.Close()
		}
		return err
	}), ErrRunning)
}

func lockKey(dir string) (io.Closer, error) {
	claim, err := lock(filepath.Join(dir, KeyFile), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s: %w; stop it first, or give this node a folder of its own with --dir", dir, ErrRunning)
	}
	return claim, err
}

func editing(dir string, edit func() error) error {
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
