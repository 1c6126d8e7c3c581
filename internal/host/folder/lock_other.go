//go:build !linux

package folder

import "os"

// markAlone does nothing here, where a record lock would keep edits out too.
func markAlone(*os.File) bool { return true }
