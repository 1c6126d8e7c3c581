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

// PointFile names a token: an empty file that the node has left on the disk of data/. A mount without it is not that disk,
// however much it looks like one. A second line names the directory that held the token, so that the owner may empty it.
const PointFile = "data.point"

const diskTokenPrefix = "disk-"

var isDiskToken = regexp.MustCompile("^" + diskTokenPrefix + "[A-Z2-7]{26,}$").MatchString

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

// directoryID tells a directory from every other, and from its copies. It is empty on a file system with no birth times.
func directoryID(path string) string {
	var system unix.Statfs_t
	var stat unix.Stat_t
	born := birth(path)
	if unix.Statfs(path, &system) != nil || unix.Stat(path, &stat) != nil || born.Unix() <= 0 {
		return ""
	}
	return fmt.Sprint(system.Fsid.Val, stat.Ino, born.UnixNano())
}

// findDiskToken returns the token's path, if data/ has it. Release 891f273 wrote mount points into the file, which name none.
func findDiskToken(dir string) (path string, sameDirectory bool) {
	data := filepath.Join(dir, DataDir)
	text, _ := os.ReadFile(filepath.Join(dir, PointFile))
	token, id, _ := strings.Cut(strings.TrimSpace(string(text)), "\n")
	if _, err := os.Lstat(filepath.Join(data, token)); err == nil && isDiskToken(token) {
		path = filepath.Join(data, token)
	}
	return path, id != "" && id == directoryID(data)
}

// apart reports whether data/ is on a disk of its own, and on the one that the node knows.
func apart(dir string) bool {
	token, sameDirectory := findDiskToken(dir)
	return separate(dir) && (token != "" || sameDirectory)
}

// adoptMount makes whatever is mounted at data/ the node's disk. A copy of the disk gets a new token, so that the original
// no longer passes for it.
func adoptMount(dir string) error {
	old, sameDirectory := findDiskToken(dir)
	if !separate(dir) || old != "" && sameDirectory {
		return nil
	}
	data, token := filepath.Join(dir, DataDir), diskTokenPrefix+rand.Text()
	err := errors.Join(os.WriteFile(filepath.Join(data, token), nil, fileMode), SyncDir(data))
	if err == nil {
		err = Save(filepath.Join(dir, PointFile), token+"\n"+directoryID(data)+"\n")
	}
	valid, _ := findDiskToken(dir)
	entries, _ := os.ReadDir(data)
	for _, entry := range entries {
		if path := filepath.Join(data, entry.Name()); isDiskToken(entry.Name()) && path != valid {
			os.Remove(path)
		}
	}
	return err
}
