//go:build linux

package child

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func state(pid int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return "gone"
	}
	return strings.Fields(string(stat))[2]
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never happened that " + what)
		}
	}
}

func TestFreezeKillAndUsage(t *testing.T) {
	p, err := Start([]string{"/bin/sh", "-c", "while :; do :; done"}, nil, filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "it used the processor", func() bool { return p.CPU() > 20*time.Millisecond })
	p.Freeze()
	if got := state(p.pid); got != "T" {
		t.Errorf("state after Freeze is %s", got)
	}
	if p.PrivateBytes() == 0 {
		t.Error("it has no private memory")
	}
	p.Signal(syscall.SIGKILL)
	p.Wait()
	if how, _ := p.Ended(); how != "signal: killed" || state(p.pid) != "gone" || p.CPU() < 19*time.Millisecond {
		t.Errorf("ended by %q, in state %s, after %s", how, state(p.pid), p.CPU())
	}
}

func TestNothingOutlivesAKilledLab(t *testing.T) {
	const variable = "VOLTMESH_TEST_LAB_FOLDER"
	if dir := os.Getenv(variable); dir != "" {
		_, err := RemoveAtExit(dir)
		if err != nil {
			t.Fatal(err)
		}
		p, err := Start([]string{"/bin/sh", "-c", "exec sleep 60"}, nil, filepath.Join(dir, "log"))
		if err != nil {
			t.Fatal(err)
		}
		p.Freeze()
		fmt.Println(p.pid)
		time.Sleep(time.Minute)
		return
	}
	dir := t.TempDir()
	lab := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	lab.Env = append(os.Environ(), variable+"="+dir)
	out, err := lab.StdoutPipe()
	if err == nil {
		err = lab.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	var pid int
	_, err = fmt.Fscanln(bufio.NewReader(out), &pid)
	lab.Process.Kill()
	lab.Wait()
	if err != nil {
		t.Fatal(err)
	}
	eventually(t, "the child ended", func() bool { return state(pid) == "gone" || state(pid) == "Z" })
	eventually(t, "the folder went", func() bool { _, err := os.Stat(dir); return os.IsNotExist(err) })
}
