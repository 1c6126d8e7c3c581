package folder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// The node leaves a token on the disk of data/: an empty file with a random name. A mount without it is not that disk,
// however much it looks like one. The token's stub lies in the folder. It also names the directory that held the token,
// so that the owner may empty that. All is in the names, so a full disk takes both.
const (
	diskTokenPrefix = "disk-"
	stubPrefix      = "data."
	// pointFile is where release v0.4 noted a mount point.
	pointFile = "data.point"
)

var isDiskToken = regexp.MustCompile("^" + diskTokenPrefix + "[A-Z2-7]{26,}$").MatchString

// A stub is zero if the folder has none.
type stub struct{ token, directory string }

func (s stub) path(dir string) string { return filepath.Join(dir, stubPrefix+s.token+"."+s.directory) }

func readStub(dir string) stub {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if token, directory, ok := strings.Cut(strings.TrimPrefix(entry.Name(), stubPrefix), "."); ok && isDiskToken(token) {
			return stub{token, directory}
		}
	}
	return stub{}
}

func (s stub) matches(data string) (token, directory bool) {
	return s.token != "" && has(data, s.token), s.directory != noID && s.directory == directoryID(data)
}

// A mount is where a file lies. Its id tells bind mounts of one device apart, and is 0 if the system does not say.
type mount struct{ device, id uint64 }

func mountOf(path string) (mount, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return mount{uint64(stat.Dev), mountID(path)}, err
}

// mounted reports whether data/ leads to the top of a mount.
func mounted(dir string) bool {
	data, err := mountOf(filepath.Join(dir, DataDir))
	above, _ := mountOf(filepath.Join(dir, DataDir) + "/..")
	return err == nil && data != above
}

// separate reports whether data/ can be taken away while the folder stays.
func separate(dir string) bool {
	own, err := mountOf(dir)
	data, dataErr := mountOf(filepath.Join(dir, DataDir))
	return err == nil && dataErr == nil && (own.device != data.device || mounted(dir))
}

const noID = "0"

// directoryID tells a directory from every other, and from its copies. It is noID on a file system with no birth times.
func directoryID(path string) string {
	var system unix.Statfs_t
	var stat unix.Stat_t
	born := birth(path)
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &stat) != nil || born.Unix() <= 0 {
		return noID
	}
	return fmt.Sprintf("%x-%x-%x", uint32(system.Fsid.Val[0]), stat.Ino, born.UnixNano())
}

// apart reports whether data/ is on a disk of its own, and on the one that the node knows.
func apart(dir string) bool {
	if !separate(dir) {
		return false
	}
	token, directory := readStub(dir).matches(filepath.Join(dir, DataDir))
	return token || directory
}

// adoptMount makes whatever is mounted at data/ the node's disk. A copy of the disk gets a new token, so that the original
// no longer passes for it.
func adoptMount(dir string) error {
	old, data := readStub(dir), filepath.Join(dir, DataDir)
	if token, directory := old.matches(data); !separate(dir) || token && directory {
		return nil
	}
	defer removeOtherDiskTokens(dir)
	next := stub{diskTokenPrefix + rand.Text(), directoryID(data)}
	if err := errors.Join(os.WriteFile(filepath.Join(data, next.token), nil, fileMode), SyncDir(data)); err != nil {
		return err
	}
	if old.token != "" {
		return errors.Join(os.Rename(old.path(dir), next.path(dir)), SyncDir(dir))
	}
	os.Remove(filepath.Join(dir, pointFile))
	return errors.Join(os.WriteFile(next.path(dir), nil, fileMode), SyncDir(dir))
}

func removeOtherDiskTokens(dir string) {
	valid, data := readStub(dir).token, filepath.Join(dir, DataDir)
	entries, _ := os.ReadDir(data)
	for _, entry := range entries {
		if name := entry.Name(); isDiskToken(name) && name != valid {
			os.Remove(filepath.Join(data, name))
		}
	}
}
