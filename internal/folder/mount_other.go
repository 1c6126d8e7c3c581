//go:build !linux

package folder

func mountID(string) uint64 { return 0 }
