//go:build !linux

package folder

import (
	"errors"
	"os"
)

func setAside(*os.File, int64) error { return nil }

func swapNames(string, string) error { return errors.ErrUnsupported }
