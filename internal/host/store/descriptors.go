package store

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// spareDescriptors are one for the reads, and the three that a start holds at once. Writes take turns.
	spareDescriptors = 4
	// descriptorPatience is how long an open waits for other writes to end.
	descriptorPatience = 2 * time.Second
)

// spares keeps a few descriptors for the store, for when the rest of the process or the system has used up all others.
// Like its limit, it belongs to the process.
var spares descriptors

type descriptors struct {
	mu   sync.Mutex
	held []*os.File
}

func outOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// open is os.OpenFile. Whoever closes the file calls refill.
func (d *descriptors) open(path string, flags int) (*os.File, error) {
	for start := time.Now(); ; {
		file, err := openUnpolled(path, flags)
		if !outOfDescriptors(err) || time.Since(start) > descriptorPatience {
			return file, err
		}
		if !d.release() {
			time.Sleep(time.Millisecond)
		}
	}
}

// openUnpolled spares the calls with which os.OpenFile finds out that the poller takes no file on a disk.
func openUnpolled(path string, flags int) (*os.File, error) {
	for {
		fd, err := syscall.Open(path, flags|syscall.O_CLOEXEC, 0o600)
		if err == nil {
			return os.NewFile(uintptr(fd), path), nil
		} else if err != syscall.EINTR {
			return nil, &os.PathError{Op: "open", Path: path, Err: err}
		}
	}
}

func (d *descriptors) release() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.held) == 0 {
		return false
	}
	d.held[0].Close()
	d.held = d.held[1:]
	return true
}

func (d *descriptors) refill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.held) < spareDescriptors {
		file, err := os.Open(os.DevNull)
		if err != nil {
			return
		}
		d.held = append(d.held, file)
	}
}
