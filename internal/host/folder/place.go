package folder

import (
	"errors"
	"os"
	"path/filepath"
)

// A Place is where data/ lies.
type Place int

// The places.
const (
	InFolder Place = iota
	OwnDisk
	DiskAway // in the folder, where its own disk would hide it
)

// DataPlace goes by the signs of a [Mount].
func DataPlace(dir string) Place {
	if apart(dir) {
		return OwnDisk
	}
	for _, sign := range []string{MountedFile, UnmountedFile} {
		if _, err := os.Stat(filepath.Join(dir, sign)); err == nil {
			return DiskAway
		}
	}
	return InFolder
}

// InMemoryVariable, set to 1, allows a folder that a power cut erases.
const InMemoryVariable = "VOLTMESH_IN_MEMORY"

// ErrOverMemory says that data/ only seems to be on a disk.
var ErrOverMemory = errors.New("data/ is on an overlay whose changes a reboot erases: mount a disk at data/, or switch the overlay off")

// CheckLasting returns [ErrOverMemory] or nil. A data/ that its owner has put on tmpfs passes.
func CheckLasting(dir string) error {
	if os.Getenv(InMemoryVariable) != "1" && OverMemory(filepath.Join(dir, DataDir)) {
		return ErrOverMemory
	}
	return nil
}

// DataIsMounted reports whether data/ is the top of some disk, which need not be the one that the node knows.
func DataIsMounted(dir string) bool { return mounted(dir) }
