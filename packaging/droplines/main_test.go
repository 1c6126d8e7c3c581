package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"
)

// crashAt grows the stack and collects garbage on it, for which the runtime needs the tables that are kept.
func crashAt(depth int, kept *int) {
	if depth == 0 {
		runtime.GC()
		panic(*kept)
	}
	crashAt(depth-1, new(*kept+1))
}

func TestACrashStillNamesItsFunctions(t *testing.T) {
	if os.Getenv("CRASH") != "" {
		crashAt(5000, new(0))
	}
	program, err := os.ReadFile("/proc/self/exe")
	if err == nil {
		err = dropLines(program)
	}
	path := filepath.Join(t.TempDir(), "program")
	if err != nil || os.WriteFile(path, program, 0o755) != nil {
		t.Fatal("could not write the program:", err)
	}
	crash := exec.Command(path)
	crash.Env = []string{"CRASH=1"}
	out, _ := crash.CombinedOutput()
	if !regexp.MustCompile(`(?s)panic: 5000.*\.crashAt\([^\n]*\n\t\?:0 \+0x`).Match(out) {
		t.Errorf("the crash says:\n%s", out)
	}
}
