package folder

import (
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// byteOf is the part of a file that stands for a reader.
func byteOf(reader string, kind int16) *unix.Flock_t {
	return &unix.Flock_t{Type: kind, Start: int64(crc32.ChecksumIEEE([]byte(reader))), Len: 1}
}

// openPublic opens something to lock that tells a command no secret. A node locks its directory itself, so that serves
// only for a folder that has no node.
func openPublic(dir string) (*os.File, error) {
	file, err := os.Open(filepath.Join(dir, CertificateFile))
	if _, noKey := os.Stat(filepath.Join(dir, KeyFile)); errors.Is(noKey, fs.ErrNotExist) && err != nil {
		return os.Open(dir)
	}
	return file, err
}

// RunHandler runs the command that handles a reader's message. If the caller ends first, [Handling] is true until the
// command and all its children have ended.
func RunHandler(dir, reader string, handler *exec.Cmd) error {
	if held, err := openPublic(dir); err == nil { // a user may be allowed only the token
		defer held.Close()
		unix.FcntlFlock(held.Fd(), setLock, byteOf(reader, unix.F_RDLCK))
		defer unix.FcntlFlock(held.Fd(), setLock, byteOf(reader, unix.F_UNLCK)) // for what it has left running on purpose too
		handler.ExtraFiles = append(handler.ExtraFiles, make([]*os.File, shellsDescriptors)...)
		handler.ExtraFiles = append(handler.ExtraFiles, held)
	}
	return handler.Run()
}

// shellsDescriptors are 3 to 9, which a script may use for itself.
const shellsDescriptors = 7

// Handling reports whether a command of [RunHandler] is at work for a reader.
func Handling(dir, reader string) bool {
	file, err := openPublic(dir)
	if err != nil {
		return false
	}
	defer file.Close()
	wanted := byteOf(reader, unix.F_WRLCK)
	return unix.FcntlFlock(file.Fd(), getLock, wanted) == nil && wanted.Type != unix.F_UNLCK && wanted.Len == 1
}
