package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// builtVariable hands the programs to the processes in which known issues are played.
const builtVariable = "VOLTMESH_FAULTS_BUILT"

// releases are by the variable that gives a script their programs.
var releases = map[string]string{"FAULT_OLD": "e73af8b", "FAULT_OLD2": "245135b", "FAULT_OLD3": "843aa44", "FAULT_OLD4": "891f273", "FAULT_OLD5": "9ca07a8", "FAULT_OLD6": "0c78beb7", "FAULT_OLD7": "bf5794b4"}

func TestMain(m *testing.M) {
	if os.Getenv("VOLTMESH_FAULTS") != "" && os.Getenv(builtVariable) == "" {
		dir, err := os.MkdirTemp("", "faults")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(dir)
		build(dir)
	}
	m.Run()
}

func build(dir string) {
	source, _ := filepath.Abs("../../..")
	run := func(script string, args ...string) {
		cmd := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
		cmd.Dir, cmd.Env = source, append(os.Environ(), "CGO_ENABLED=0")
		if out, err := cmd.CombinedOutput(); err != nil {
			panic(fmt.Sprintf("%s: %v\n%s", script, err, out))
		}
	}
	run(`chmod 755 "$1"; go build -o "$1/new/" ./cmd/...`, dir)
	for variable, commit := range releases {
		programs := filepath.Join(dir, commit)
		run(`mkdir "$1-source"; git archive "$2" | tar -xC "$1-source"; go build -C "$1-source" -trimpath -o "$1/" ./cmd/voltmesh`, programs, commit)
		os.Setenv(variable, programs)
	}
	os.Setenv("FAULT_SOURCE", source)
	os.Setenv(builtVariable, filepath.Join(dir, "new"))
}

func play(t *testing.T, script string) {
	if _, err := output(t, script); err != nil {
		t.Error(err)
	}
}

// output gives a script a network, mounts and processes of its own, which all end with the test.
func output(t *testing.T, script string) (string, error) {
	if os.Getenv(builtVariable) == "" {
		t.Skip("a fault on real processes: set VOLTMESH_FAULTS=1 to play it")
	}
	t.Parallel()
	scratch, err := os.MkdirTemp("", "fault") // other users must reach it, unlike the test's own
	if err == nil {
		err = os.Chmod(scratch, os.ModeSticky|os.ModePerm)
	}
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(scratch)
	script, which, hasCase := strings.Cut(script, ":")
	runtime.LockOSThread() // the signal comes when this thread ends
	cmd := exec.CommandContext(t.Context(), "unshare", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `ip link set lo up && "$@"; exit`, "sh",
		"/usr/bin/python3", "-B", filepath.Join(os.Getenv("FAULT_SOURCE"), "internal/lab/faults/scripts", script+".py"), os.Getenv(builtVariable))
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "TMPDIR="+scratch), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if hasCase {
		cmd.Env = append(cmd.Env, "FAULT_CASE="+which)
	}
	out, err := cmd.CombinedOutput()
	t.Logf("%s", out)
	return string(out), err
}
