package folder

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// PointFile says where the disk of data/ was mounted. An empty mount point that data/ links to, or that is bound there, may
// be on another mount than the folder too, so only this shows that the disk is absent.
const PointFile = "data.point"

// A mount is where a file lies. Its id tells bind mounts of one device apart, and is 0 if the system does not say.
type mount struct{ device, id uint64 }

func mountOf(path string) (mount, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return mount{uint64(stat.Dev), mountID(path)}, err
}

// A point is where a folder's mount begins, and where its device does. A service manager may bind an empty mount point
// to itself, and a bind mount may be of the device that it lies on, so either may be the one that changes.
type point struct{ mount, device string }

// resolve makes a path absolute, and follows its links if it can.
func resolve(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil {
		return resolved
	}
	return path
}

// pointOf follows the links of data/, and returns where that leads too.
func pointOf(dir string) (p point, target string) {
	target = resolve(filepath.Join(dir, DataDir))
	own, _ := mountOf(target)
	top := func(same func(mount) bool) string {
		for path := target; ; path = filepath.Dir(path) {
			if above, err := mountOf(filepath.Dir(path)); err != nil || !same(above) || path == filepath.Dir(path) {
				return path
			}
		}
	}
	return point{top(func(m mount) bool { return m == own }), top(func(m mount) bool { return m.device == own.device })}, target
}

func linked(dir string) bool { return timesOf(filepath.Join(dir, DataDir)).link }

// readPoint ignores one that was noted for another kind of data/, or before the folder was moved.
func readPoint(dir string) (p point) {
	text, _ := os.ReadFile(filepath.Join(dir, PointFile))
	p.mount, p.device, _ = strings.Cut(strings.TrimSuffix(string(text), "\n"), "\n")
	if direct := p.mount == filepath.Join(resolve(dir), DataDir); direct == linked(dir) {
		return point{}
	}
	return p
}

func (p point) save(dir string) error {
	if p == readPoint(dir) {
		return nil
	}
	return Save(filepath.Join(dir, PointFile), p.mount+"\n"+p.device+"\n")
}

// apart reports whether data/ is on a disk of its own.
func apart(dir string) bool {
	own, err := mountOf(dir)
	data, dataErr := mountOf(filepath.Join(dir, DataDir))
	if err != nil || dataErr != nil || own == data {
		return false
	}
	was := readPoint(dir)
	now, target := pointOf(dir)
	return !gone(was.mount, now.mount, target) && !gone(was.device, now.device, target)
}

// gone reports whether what the target lies on now begins higher up than it did.
func gone(was, now, target string) bool {
	return len(now) < len(was) && strings.HasPrefix(target+"/", was+"/")
}

// adoptMount is for a node that awaits no disk. A mount that has taken the disk's place, with no device of its own, counts
// as the disk from now on. Otherwise nothing would tell it from the bare data/.
func adoptMount(dir string) error {
	was := readPoint(dir)
	now, target := pointOf(dir)
	if gone(was.mount, now.mount, target) || !gone(was.device, now.device, target) {
		return nil
	}
	return now.save(dir)
}

// below reports whether a path lies inside another.
func below(path, top string) bool {
	return path != top && strings.HasPrefix(path, strings.TrimSuffix(top, "/")+"/")
}

// noteCovered is for an empty mount point that passed for a disk until one was mounted there.
func noteCovered(dir string) error {
	was := readPoint(dir)
	now, _ := pointOf(dir)
	if was.device == "" || !below(now.mount, was.mount) && !below(now.device, was.device) || !apart(dir) {
		return nil
	}
	return errors.Join(os.Rename(filepath.Join(dir, MountedFile), filepath.Join(dir, UnmountedFile)), SyncDir(dir))
}
