//go:build !linux

package prefetch

// HugePages does nothing here.
func HugePages(bytes int) {}
