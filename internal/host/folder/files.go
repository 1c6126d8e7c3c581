package folder

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harborline.example/voltmesh/internal/identity"
)

const (
	dirMode   = 0o700
	fileMode  = 0o600
	maxFile   = 1 << 20
	keyPrefix = "voltmesh-secret-key-v1-"
)

// A missingError is fs.ErrNotExist in words that say what to do.
type missingError string

func (e missingError) Error() string { return string(e) }
func (e missingError) Unwrap() error { return fs.ErrNotExist }

func missing(format string, args ...any) error { return missingError(fmt.Sprintf(format, args...)) }

// ReadText reads a small file that a person may have saved.
func ReadText(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return DecodeText(path, file)
}

// MaxText is the most that ReadText and DecodeText take.
const MaxText = maxFile

// DecodeText is ReadText for a file that is open.
func DecodeText(path string, file io.Reader) (string, error) { return decodeText(path, file, maxFile) }

func decodeText(path string, file io.Reader, most int) (string, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), int64(most)+1))
	if len(text) > most {
		return "", fmt.Errorf("%s is larger than %d MiB", path, most>>20)
	}
	return string(text), err
}

// Save replaces a file, or the one that it links to. It keeps the mode and the owner, and a new file belongs to the
// owner of its folder if root makes it. When it returns, the new file survives a power cut.
func Save(path, text string) error { return save(path, text, os.Geteuid() == 0) }

func save(path, text string, forFolder bool) error {
	return saveBy(path, func(target string) error { return replaceFile(target, text, forFolder) })
}

func saveBy(path string, replace func(target string) error) error {
	target, err := followLinks(path)
	if err == nil {
		err = replace(target)
	}
	if err != nil {
		return fmt.Errorf("saving %s: %w", path, err)
	}
	return settle(filepath.Dir(target))
}

func replaceFile(path, text string, forFolder bool) error {
	return replaceWithRoom(path, []byte(text), forFolder, 0)
}

func replaceWithRoom(path string, text []byte, forFolder bool, room int64) error {
	return replaceBy(path, func(string) []byte { return text }, forFolder, room)
}

// replaceBy takes a text that may depend on the new file, which is given by its name until it takes the other's place.
func replaceBy(path string, text func(aside string) []byte, forFolder bool, room int64) error {
	dir := filepath.Dir(path)
	aside, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(fileMode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer aside.Cleanup()
	like, err := os.Stat(path)
	if err != nil && forFolder {
		like, err = os.Stat(dir)
	}
	if err == nil {
		// Only root can give a file away, and only root can still use one that it has lost.
		if uid, gid := ownerOf(like); aside.Chown(uid, gid) != nil && uid != os.Geteuid() && uid != 0 {
			return fmt.Errorf("it belongs to the user %d, who could no longer use it: run this as that user", uid)
		}
	}
	if err := setAside(aside.File, room); err != nil {
		return err
	}
	if _, err := aside.Write(text(aside.Name())); err != nil {
		return err
	}
	return aside.CloseAtomicallyReplace()
}

// followLinks returns the file that a path leads to, which need not exist. Root follows another user's link only to
// what that user owns, or the node's user could make it write anywhere.
func followLinks(path string) (string, error) {
	const mostLinks = 40
	planter := 0
	for range mostLinks {
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(dir, name)
		info, err := os.Lstat(path)
		if err != nil {
			if info, err = os.Stat(dir); err != nil {
				return "", err
			}
		}
		uid, _ := ownerOf(info)
		if planter != 0 && planter != uid {
			return "", fmt.Errorf("a link of the user %d leads to %s, which is not that user's", planter, path)
		}
		if info.Mode()&fs.ModeSymlink == 0 {
			return path, nil
		}
		if os.Geteuid() == 0 {
			planter = uid
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		}
		if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path
		}
	}
	return "", syscall.ELOOP
}

func ownerOf(info fs.FileInfo) (uid, gid int) {
	stat := info.Sys().(*syscall.Stat_t)
	return int(stat.Uid), int(stat.Gid)
}

// SyncDir makes the entries of a directory survive a power cut.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

// MakeDir makes a private directory and its missing parents, so that they survive a power cut.
func MakeDir(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
		return err
	}
	if err := MakeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, dirMode); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(dir))
}

// makeOwnersDir gives a new folder to the owner of the one that it is in, as Save does a file.
func makeOwnersDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := MakeDir(dir)
	if parent, unknown := os.Stat(filepath.Dir(dir)); err == nil && unknown == nil && os.Geteuid() == 0 {
		uid, gid := ownerOf(parent)
		os.Lchown(dir, uid, gid) // a memory stick may have no owners
	}
	return err
}

func formatKey(seed identity.Seed) string { return keyPrefix + hex.EncodeToString(seed[:]) + "\n" }

func readKey(path string) (identity.Seed, error) {
	text, err := ReadText(path)
	if err != nil {
		return identity.Seed{}, err
	}
	return parseKey(path, text)
}

func parseKey(path, text string) (identity.Seed, error) {
	digits, ok := strings.CutPrefix(strings.TrimSpace(text), keyPrefix)
	seed, err := hex.DecodeString(digits)
	if !ok || err != nil || len(seed) != len(identity.Seed{}) {
		return identity.Seed{}, fmt.Errorf("%s is damaged, or is not a key of version 1: restore it from a backup", path)
	}
	return identity.Seed(seed), nil
}

// ensureKey reads a key, or makes one if there is none. A key is never replaced.
func ensureKey(path string) (identity.Seed, error) {
	seed, err := readKey(path)
	if errors.Is(err, fs.ErrNotExist) {
		rand.Read(seed[:])
		err = Save(path, formatKey(seed))
	}
	return seed, err
}
