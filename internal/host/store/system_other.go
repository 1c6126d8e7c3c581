//go:build !linux

package store

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func syncData(file *os.File) error { return file.Sync() }

func dropCache(*os.File) error { return nil }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

func countingUnit(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }

const directFlag = 0

func takesSectors(string) bool { return false }

const errCorrupt = syscall.EIO

func addWatermark(*os.File) error { return errors.ErrUnsupported }

func identify(string) fileID { return fileID{} }

func lacksJournal(string) bool { return false }

func allocateAhead(*os.File, int64) error { return errors.ErrUnsupported }
