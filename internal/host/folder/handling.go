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

// pids is above every process id. Each reader has a byte to lock for each.
const pids = 1 << 23

// shellsDescriptors are 3 to 9, which a script may use for itself.
const shellsDescriptors = 7

func bytesOfPids(reader string, kind int16, from, to int64) *unix.Flock_t {
	return &unix.Flock_t{Type: kind, Start: byteOf(reader, kind).Start*pids + from, Len: to - from}
}

// RunHandler runs the command that handles a reader's message. If the caller ends first, [Handling] is true until the
// command has ended. It inherits a lock that names its process, since what it leaves running inherits that too.
func RunHandler(dir, reader string, handler *exec.Cmd) error {
	held, err := openPublic(dir)
	if err != nil { // a user may be allowed only the token
		return handler.Run()
	}
	defer held.Close()
	set := func(kind int16, from, to int64) {
		unix.FcntlFlock(held.Fd(), setLock, bytesOfPids(reader, kind, from, to))
	}
	defer set(unix.F_UNLCK, 0, pids)
	set(unix.F_RDLCK, 0, 1) // until it has an id
	handler.ExtraFiles = append(make([]*os.File, shellsDescriptors), held)
	if err := handler.Start(); err != nil {
		return err
	}
	pid := int64(handler.Process.Pid)
	set(unix.F_RDLCK, pid, pid+1)
	set(unix.F_UNLCK, 0, 1)
	return handler.Wait()
}

// Handling reports whether a command of [RunHandler] is at work for a reader.
func Handling(dir, reader string) bool {
	file, err := openPublic(dir)
	if err != nil {
		return false
	}
	defer file.Close()
	var among func(from, to int64) bool
	among = func(from, to int64) bool {
		lock := bytesOfPids(reader, unix.F_WRLCK, from, to)
		first := lock.Start
		if from == to || unix.FcntlFlock(file.Fd(), getLock, lock) != nil || lock.Type == unix.F_UNLCK || lock.Len != 1 {
			return false
		}
		pid := from + lock.Start - first
		return unix.Kill(int(pid), 0) != unix.ESRCH || among(from, pid) || among(pid+1, to)
	}
	return among(0, pids)
}
