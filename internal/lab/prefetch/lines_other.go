//go:build !amd64

package prefetch

func lines(from, size uintptr) {}
