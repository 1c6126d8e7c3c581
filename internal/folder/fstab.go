package folder

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MountTable lists the disks that the system mounts as it boots.
const MountTable = "/etc/fstab"

// ExpectMount writes [MountedFile] for a node whose disk is absent before it could note that itself, as at the first
// start after an upgrade. That takes a data/ with nothing in it, on which the table has a disk, or which
// a later release than the first had used until this upgrade.
func ExpectMount(dir, table string, upgraded bool) error {
	data := filepath.Join(dir, DataDir)
	has := func(name string) bool { _, err := os.Lstat(filepath.Join(dir, name)); return err == nil }
	if entries, err := os.ReadDir(data); err != nil || len(entries) > 0 || apart(dir) ||
		has(MountedFile) || has(UnmountedFile) || has(NeverRunFile) {
		return nil
	}
	if !upgraded && !slices.ContainsFunc(mountPoints(table), func(point string) bool { return samePlace(point, data) }) {
		return nil
	}
	return Save(filepath.Join(dir, MountedFile), "data/ was empty, and may lack its disk. Nobody knows what that has.\n")
}

var tableEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// mountPoints reads a file in the form of fstab(5). A system may have none.
func mountPoints(table string) (points []string) {
	text, _ := os.ReadFile(table)
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.IsAbs(fields[1]) {
			points = append(points, tableEscapes.Replace(fields[1]))
		}
	}
	return points
}

// samePlace does not touch the mount point, whose disk or server may hang.
func samePlace(point, path string) bool {
	path, err := filepath.Abs(path)
	target, linkErr := filepath.EvalSymlinks(path)
	point = filepath.Clean(point)
	return err == nil && (point == path || linkErr == nil && point == target)
}
