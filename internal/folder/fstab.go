package folder

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// MountTable lists the disks that the system mounts as it boots. The tables of systemd and OpenWrt lie beside it.
const MountTable = "/etc/fstab"

// ExpectMount writes the first sign of a folder that has none, as at the first start after an upgrade. LastRun is when a
// later release than the first last used the folder, if this is that start. It takes a disk for absent if two of these hold:
// data/ is empty, a table has a disk there, and there is such a time. A data/ that has been emptied since then was no mount point.
func ExpectMount(dir, table string, lastRun time.Time) error {
	data := filepath.Join(dir, DataDir)
	has := func(name string) bool { _, err := os.Lstat(filepath.Join(dir, name)); return err == nil }
	if has(MountedFile) {
		return noteCovered(dir)
	}
	if err := adoptMount(dir); has(UnmountedFile) {
		return err
	}
	entries, err := os.ReadDir(data)
	if errors.Is(err, fs.ErrNotExist) { // so it is no mount point, unless a table says so
		lastRun = time.Time{}
	} else if err != nil {
		return nil
	}
	empty, hasRun, upgraded, listed := len(entries) == 0, !has(NeverRunFile), !lastRun.IsZero(), listedIn(table, data) != ""
	now, target := pointOf(dir)
	absent := hasRun && (empty && listed || listed && upgraded || empty && upgraded && !timesOf(target).changedAfter(lastRun))
	if (absent || listed) && now.mount != target && linked(dir) { // a link may lead to an empty mount point on any disk
		point{mount: target}.save(dir)
	}
	switch {
	case apart(dir):
		return NoteMount(dir, hasRun && !empty) // until the node has seen that friends know of all
	case absent:
		return raise(filepath.Join(dir, MountedFile), "data/ may lack its disk. Nobody knows what that has.\n")
	case listed:
		return Save(filepath.Join(dir, UnmountedFile), "")
	}
	return nil
}

// AbsentDisk returns the table that has a disk for data/ which is not mounted, if there is one.
func AbsentDisk(dir, table string) string {
	if now, target := pointOf(dir); now.mount == target {
		return ""
	}
	return listedIn(table, filepath.Join(dir, DataDir))
}

var (
	fstabPoint   = regexp.MustCompile(`(?m)^[ \t]*[^#\s]\S*[ \t]+(/\S*)`)
	systemdPoint = regexp.MustCompile(`(?m)^[ \t]*Where[ \t]*=[ \t]*(/.*?)\s*$`)
	openWrtPoint = regexp.MustCompile(`(?m)^[ \t]*option[ \t]+target[ \t]+['"]?(/.*?)['"]?\s*$`)
	tableEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)
)

// listedIn returns the file that has a disk for that path, or "". A system may have none of them.
func listedIn(table, path string) string {
	etc := filepath.Dir(table)
	forms := map[string]*regexp.Regexp{table: fstabPoint, filepath.Join(etc, "config/fstab"): openWrtPoint}
	units, _ := filepath.Glob(filepath.Join(etc, "systemd/system/*.mount"))
	for _, unit := range units {
		forms[unit] = systemdPoint
	}
	for file, form := range forms {
		text, _ := os.ReadFile(file)
		for _, point := range form.FindAllStringSubmatch(string(text), -1) {
			if samePlace(tableEscapes.Replace(point[1]), path) {
				return file
			}
		}
	}
	return ""
}

// samePlace does not touch the mount point, whose disk or server may hang.
func samePlace(point, path string) bool {
	path, err := filepath.Abs(path)
	target, linkErr := filepath.EvalSymlinks(path)
	point = filepath.Clean(point)
	return err == nil && (point == path || linkErr == nil && point == target)
}
