package main

import (
	"fmt"
	"runtime"
)

// releaseNumber is in the source, so that a build without git has it too. packaging/version reads this line.
const releaseNumber = "0.8.0"

func version() string {
	return fmt.Sprintf("%s (%s, %s/%s)", releaseNumber, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
