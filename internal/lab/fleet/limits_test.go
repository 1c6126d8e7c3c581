//go:build linux

package fleet

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

func TestTheKernelsLimitOnThreadsIsNamed(t *testing.T) {
	proc := t.TempDir()
	if err := os.CopyFS(proc, fstest.MapFS{
		"loadavg":                {Data: []byte("0.10 0.20 0.30 2/768 999\n")},
		"sys/kernel/pid_max":     {Data: []byte("32768\n")},
		"sys/kernel/threads-max": {Data: []byte("1000000\n")},
	}); err != nil {
		t.Fatal(err)
	}
	most := 32000 / threadsPerNode
	if fits, over := checkThreads(proc, most), checkThreads(proc, most+1); fits != nil || over == nil || !strings.Contains(over.Error(), "kernel.pid_max is 32768") {
		t.Error(fits, over)
	}
}
