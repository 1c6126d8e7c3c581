package folder

import (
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
