//go:build !linux

package folder

import "time"

func mountID(string) uint64 { return 0 }

func birth(string) time.Time { return time.Time{} }

// InMemory is known only on Linux.
func InMemory(string) bool { return false }

// OverMemory is known only on Linux.
func OverMemory(string) bool { return false }

// SystemBoot is known only on Linux.
func SystemBoot() string { return "" }

func systemUptime() time.Duration { return 0 }

// GaveUp is known only on Linux.
func GaveUp(string) bool { return false }
