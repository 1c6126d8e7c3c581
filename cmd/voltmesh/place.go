package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// serviceDir is the folder of the node that a package runs. It belongs to the service's user. The build for OpenWrt names another.
var serviceDir = "/var/lib/voltmesh"

// staysCaller marks a command that calls becomeOwner itself, if it writes to the folder at all.
const staysCaller = "stays caller"

// folderOf says which folder a command works on.
func folderOf(cmd *cobra.Command) (string, error) {
	flag := cmd.Flag("dir")
	if flag.Changed && flag.Value.String() == "" {
		return "", errors.New("--dir is empty")
	}
	dir, name, ofNode := cmp.Or(flag.Value.String(), os.Getenv("VOLTMESH_DIR")), ".voltmesh", true
	if cmd.Parent().Name() == "network" {
		dir, name, ofNode = flag.Value.String(), ".voltmesh-authority", false
	}
	if dir != "" {
		return dir, nil
	}
	home, err := os.UserHomeDir()
	if dir = filepath.Join(home, name); ofNode && (err != nil || !exists(dir)) && exists(serviceDir) {
		if unix.Access(serviceDir, unix.R_OK) != nil {
			return "", fmt.Errorf("this machine's node is in %s, which is not yours: use sudo, or name a folder of your own with --dir", serviceDir)
		}
		return serviceDir, nil
	}
	if err != nil {
		return "", fmt.Errorf("%w: name the folder with --dir", err)
	}
	return dir, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// becomeOwner makes root the service's user before it works on the service's folder, so that the service can read
// what is written, and cannot use the folder to make root write elsewhere.
func becomeOwner(dir string) error {
	given, err := os.Stat(dir)
	service, _ := os.Stat(serviceDir)
	if err != nil || os.Geteuid() != 0 || !os.SameFile(given, service) {
		return nil
	}
	owner := service.Sys().(*syscall.Stat_t)
	if err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(int(owner.Gid)), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("becoming the owner of %s: %w", dir, err)
	}
	return nil
}
