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
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxFile+1))
	if len(text) > maxFile {
		return "", fmt.Errorf("%s is larger than 1 MiB", path)
	}
	return string(text), err
}

// Save replaces a file, keeping its mode if it has one. When it returns, the new file survives a power cut.
func Save(path, text string) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, []byte(text), fileMode, renameio.WithTempDir(dir)); err != nil {
		return fmt.Errorf("saving %s: %w", path, err)
	}
	return SyncDir(dir)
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

func formatKey(seed identity.Seed) string { return keyPrefix + hex.EncodeToString(seed[:]) + "\n" }

func readKey(path string) (identity.Seed, error) {
	text, err := ReadText(path)
	if err != nil {
		return identity.Seed{}, err
	}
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
