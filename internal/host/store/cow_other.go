//go:build !linux

package store

import "runtime"

// copiesOnWrite takes a Mac's disk for APFS, and any other for one that writes in place.
func copiesOnWrite(string) bool { return runtime.GOOS == "darwin" }
