//go:build !linux

package inet

import (
	"errors"
	"syscall"
)

// takeBothKinds leaves that to package net here.
func takeBothKinds(_, _ string, _ syscall.RawConn) error { return errors.ErrUnsupported }

// BindInAdvance does nothing here, so the node waits for its address.
func BindInAdvance(_, _ string, _ syscall.RawConn) error { return nil }

func limitSegments(uintptr) {}
