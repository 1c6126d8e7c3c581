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

// ExpectMount gives a mount the token, unless another disk is awaited, and writes the first sign of a folder that has none.
// LastRun is when a release of format 2 last used the folder, if this is the first start since.
func ExpectMount(dir, table string, lastRun time.Time) error {
	listed := listedIn(table, filepath.Join(dir, DataDir)) != ""
	arrived := listed && mounted(dir) && readStub(dir).token == "" && !has(dir, pointFile) // the node has only heard of that disk
	switch {
	case has(dir, MountedFile) && !apart(dir) && !arrived:
		return nil
	case has(dir, MountedFile), has(dir, UnmountedFile):
		return adoptMount(dir)
	}
	return writeFirstSign(dir, listed, lastRun)
}

func has(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}

// writeFirstSign takes a disk for absent if two of these hold: data/ is empty, a table has a disk there, and there is a
// last run. A data/ that has been emptied since then was no mount point. The first release left no sign of its last run.
func writeFirstSign(dir string, listed bool, lastRun time.Time) error {
	data := filepath.Join(dir, DataDir)
	entries, err := os.ReadDir(data)
	ofFirstRelease := err == nil && lastRun.IsZero() && !has(dir, MarkFile) && !has(dir, RestoredFile)
	if errors.Is(err, fs.ErrNotExist) { // so it is no mount point, unless a table says so
		lastRun = time.Time{}
	} else if err != nil {
		return nil
	}
	empty, hasRun, upgraded := len(entries) == 0, !has(dir, NeverRunFile), !lastRun.IsZero()
	absent := hasRun && (empty && (listed || ofFirstRelease) || listed && upgraded || empty && upgraded && !timesOf(data+"/.").changedAfter(lastRun))
	switch {
	case separate(dir) && (!absent || mounted(dir) && !(empty && upgraded)):
		return errors.Join(adoptMount(dir), NoteMount(dir, hasRun && !empty)) // until the node has seen that friends know of all
	case absent:
		return raise(filepath.Join(dir, MountedFile), "data/ may lack its disk. Nobody knows what that has.\n")
	case listed:
		return Save(filepath.Join(dir, UnmountedFile), "")
	}
	return nil
}

// AbsentDisk returns the table that has a disk for data/ which is not mounted, if there is one.
func AbsentDisk(dir, table string) string {
	if mounted(dir) {
		return ""
	}
	return listedIn(table, filepath.Join(dir, DataDir))
}

// A tableForm finds a table's entries, and in one of those the mount point and the words that keep it from being mounted.
type tableForm struct{ between, point, manual *regexp.Regexp }

func newTableForm(between, point, manual string) tableForm {
	atLineStart := func(text string) *regexp.Regexp { return regexp.MustCompile(`(?m)^[ \t]*` + text) }
	return tableForm{regexp.MustCompile(between), atLineStart(point), atLineStart(manual)}
}

var (
	fstabForm    = newTableForm(`\n`, `[^#\s]\S*[ \t]+(/\S*)`, `(\S+[ \t]+){3}(\S*,)?noauto(,|\s|$)`)
	systemdForm  = newTableForm(`\[Mount\]`, `Where[ \t]*=[ \t]*(/.*?)\s*$`, `\b\B`) // no words do, since any other unit may want it
	openWrtForm  = newTableForm(`(?m)^[ \t]*config\s`, `option[ \t]+target[ \t]+['"]?(/.*?)['"]?\s*$`, `option[ \t]+enabled[ \t]+['"]?0`)
	tableEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)
)

// listedIn returns the file by which the system mounts a disk at that path, or "". A system may have none of them.
func listedIn(table, path string) string {
	etc := filepath.Dir(table)
	forms := map[string]tableForm{table: fstabForm, filepath.Join(etc, "config/fstab"): openWrtForm}
	units, _ := filepath.Glob(filepath.Join(etc, "systemd/system/*.mount"))
	for _, unit := range units {
		forms[unit] = systemdForm
	}
	for file, form := range forms {
		text, _ := os.ReadFile(file)
		for _, entry := range form.between.Split(string(text), -1) {
			manual := form.manual.MatchString(entry) && !strings.Contains(entry, "x-systemd.automount")
			if point := form.point.FindStringSubmatch(entry); point != nil && !manual && samePlace(tableEscapes.Replace(point[1]), path) {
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
