package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// gcPercent also sets the heap at which collection starts: 4 MiB times this share.
const gcPercent = 50

// TuneRuntime fits the Go runtime to a process that is one node: the core runs on one thread anyway, and routers have
// little memory. GOMAXPROCS and GOGC in the environment still have the last word.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
}
