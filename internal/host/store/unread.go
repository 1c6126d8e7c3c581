package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"syscall"
	"time"
)

// A dead sector and a loose cable give the same error. Records that are taken for lost are soon dropped, so that error is believed
// only once it has lasted, on a disk that otherwise works. Until then the store does not open.

// sectorPatience is replaced by tests.
var sectorPatience = 15 * time.Second

var errUnread = fmt.Errorf("some of its files cannot be read: %w", syscall.EIO)

// noteUnread takes the result of reading a file.
func (v *survey) noteUnread(path string, err error) {
	if errors.Is(err, syscall.EIO) {
		v.unread = append(v.unread, path)
	}
}

// confirmDamage fails if what the survey could not read may not be lost. Damage that an earlier start has noted needs no wait.
func (v *survey) confirmDamage() error {
	if v.damage == "" {
		v.unread = nil
	}
	if v.unread != nil && !v.readSome && v.segments > 0 {
		return errUnread
	}
	for began := time.Now(); v.unread != nil && time.Since(began) < sectorPatience; time.Sleep(sectorPatience / 16) {
		if v.healed() {
			return errUnread
		}
	}
	return nil
}

// healed reports whether a file can be read by now, which makes the survey void.
func (v *survey) healed() bool {
	return slices.ContainsFunc(v.unread, func(path string) bool {
		file, err := v.files.openToRead(path)
		if err != nil {
			return false
		}
		defer file.Close()
		if _, err = os.Lstat(path); err == nil {
			_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64))
		}
		return err == nil
	})
}
