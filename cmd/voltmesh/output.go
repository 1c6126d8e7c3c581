package main

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/host/folder"
)

// outputPath names standard output, on Linux.
const outputPath = "/proc/self/fd/1"

// wasClosed reports whether standard output is what Go puts in place of a closed one. A shell opens /dev/null only for writing.
func wasClosed(out os.FileInfo) bool {
	null, _ := os.Stat(os.DevNull)
	flags, _ := unix.FcntlInt(uintptr(syscall.Stdout), unix.F_GETFL, 0)
	return os.SameFile(out, null) && flags&unix.O_ACCMODE == unix.O_RDWR
}

// outputSyncer returns what makes the output outlive a power cut, if that is a file. The shell may only just have made it.
func outputSyncer() func() error {
	if info, err := os.Stdout.Stat(); err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket|os.ModeCharDevice) != 0 {
		return func() error { return nil }
	}
	syncName := sync.OnceFunc(func() {
		if path, err := os.Readlink(outputPath); err == nil {
			folder.SyncDir(filepath.Dir(path)) // a user may write to a file whose folder it cannot read
		}
	})
	return func() error {
		syncName()
		return os.Stdout.Sync()
	}
}

// endTornLine keeps the first message from joining a line that a full disk or a kill has cut short.
func endTornLine(out os.FileInfo) error {
	if out == nil || !out.Mode().IsRegular() || out.Size() == 0 {
		return nil
	}
	last := []byte{'\n'}
	if file, err := os.Open(outputPath); err == nil { // a user may write to a file that it cannot read
		defer file.Close()
		file.ReadAt(last, out.Size()-1)
	}
	if last[0] == '\n' {
		return nil
	}
	_, err := os.Stdout.WriteString("\n")
	return err
}
