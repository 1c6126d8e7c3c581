package folder

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// MountTable lists the disks that the system mounts as it boots.
const MountTable = "/etc/fstab"

// ExpectMount writes the first sign of a folder that has none, as at the first start after an upgrade. It takes a disk for
// absent if two of these hold: data/ is empty, the table has a disk there, and a later release than the first had used it
// until this upgrade.
func ExpectMount(dir, table string, upgraded bool) error {
	data := filepath.Join(dir, DataDir)
	has := func(name string) bool { _, err := os.Lstat(filepath.Join(dir, name)); return err == nil }
	if has(MountedFile) || has(UnmountedFile) {
		return nil
	}
	entries, err := os.ReadDir(data)
	if err != nil {
		return nil
	}
	empty, hasRun := len(entries) == 0, !has(NeverRunFile)
	listed := slices.ContainsFunc(mountPoints(table), func(point string) bool { return samePlace(point, data) })
	switch {
	case apart(dir):
		return NoteMount(dir, hasRun && !empty) // until the node has seen that friends know of all
	case hasRun && (empty && listed || empty && upgraded || listed && upgraded):
		return Save(filepath.Join(dir, MountedFile), "data/ may lack its disk. Nobody knows what that has.\n")
	case listed:
		return Save(filepath.Join(dir, UnmountedFile), "")
	}
	return nil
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
