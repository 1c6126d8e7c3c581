//go:build !linux

package store

import (
	"errors"
	"os"
	"syscall"
)

func syncData(file *os.File) error { return file.Sync() }

func dropCache(*os.File) error { return nil }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

const directFlag = 0

func takesSectors(string) bool { return false }

const errCorrupt = syscall.EIO

func addWatermark(*os.File) error { return errors.ErrUnsupported }

func identify(string) fileID { return fileID{} }
