//go:build linux

package child

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// The janitor's input ends when the lab does. The pause lets the nodes die first, so that none writes afterwards.
const janitorScript = `read -r nothing; sleep 0.2; rm -rf -- "$@" || { sleep 5; rm -rf -- "$@"; }`

// RemoveAtExit sees to it that paths are removed even if the lab is killed, by leaving a shell to wait for that.
// The function that it returns removes them at once, and dismisses the shell.
func RemoveAtExit(paths ...string) (remove func() error, err error) {
	janitor := exec.Command("/bin/sh", append([]string{"-c", janitorScript, "voltmesh-lab-janitor"}, paths...)...)
	janitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if _, err = janitor.StdinPipe(); err == nil {
		err = janitor.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("starting the shell that cleans up: %w", err)
	}
	return func() (err error) {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		_ = janitor.Process.Kill()
		_ = janitor.Wait() // reports only the kill
		return err
	}, nil
}
