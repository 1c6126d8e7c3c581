package folder

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// linkedData returns a folder that is a mount of its own, and whose data/ is a link to a mount point on another.
// The mounts are those of the test's thread, which ends with it.
func linkedData(t *testing.T) (dir, point, table string) {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("a mount namespace needs root: ", err)
	}
	check(t, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	root := must(filepath.EvalSymlinks(t.TempDir()))
	dir, point, table = filepath.Join(root, "node"), filepath.Join(root, "usb"), filepath.Join(root, "fstab")
	check(t, errors.Join(os.Mkdir(dir, 0o700), os.Mkdir(point, 0o700)))
	mountOn(t, dir, "")
	check(t, os.Symlink(point, filepath.Join(dir, DataDir)))
	return dir, point, table
}

// mountOn binds a folder there, or mounts a new disk.
func mountOn(t *testing.T, point, from string) (unmount func()) {
	if from == "" {
		check(t, unix.Mount("tmpfs", point, "tmpfs", 0, ""))
	} else {
		check(t, unix.Mount(from, point, "", unix.MS_BIND, ""))
	}
	unmount = func() { unix.Unmount(point, unix.MNT_DETACH) }
	t.Cleanup(unmount)
	return unmount
}

// newDisk returns one that can be mounted again.
func newDisk(t *testing.T) string {
	disk := t.TempDir()
	mountOn(t, disk, "")
	return disk
}

// expectSigns does what a start does.
func expectSigns(t *testing.T, dir, table string, want Mount) {
	t.Helper()
	if err := ExpectMount(dir, table, time.Time{}); err != nil || ReadMount(dir) != want {
		t.Fatalf("%v, and the signs say %+v, not %+v", err, ReadMount(dir), want)
	}
}

func TestADiskBehindALinkIsMissed(t *testing.T) {
	for _, kind := range []string{"a disk", "a bind mount", "a disk whose empty point is bound to itself"} {
		t.Run(kind, func(t *testing.T) {
			dir, point, table := linkedData(t)
			from := newDisk(t)
			if kind == "a bind mount" {
				from = t.TempDir()
			}
			unmount := mountOn(t, point, from)
			check(t, NoteMount(dir, true))
			if unmount(); kind == "a disk whose empty point is bound to itself" {
				mountOn(t, point, point)
			}
			expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
			mountOn(t, point, from)
			expectSigns(t, dir, table, Mount{Uncopied: true})
		})
	}
}

// boundData returns a folder whose data/ is no link, and an empty mount point on the folder's disk.
func boundData(t *testing.T) (dir, data, point, table string) {
	dir, _, table = linkedData(t)
	data, point = filepath.Join(dir, DataDir), filepath.Join(dir, "usb")
	check(t, errors.Join(os.Remove(data), os.Mkdir(data, 0o700), os.Mkdir(point, 0o700)))
	return dir, data, point, table
}

// missesItsDisk binds an empty mount point in the place of a disk that has mail.
func missesItsDisk(t *testing.T, dir, point, table string) {
	data, disk := filepath.Join(dir, DataDir), newDisk(t)
	unmount := mountOn(t, data, disk)
	check(t, NoteMount(dir, true))
	unmount()
	mountOn(t, data, point)
	expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	mountOn(t, data, "")
	expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	mountOn(t, data, disk)
	expectSigns(t, dir, table, Mount{Uncopied: true})
}

func TestAnEmptyMountPointThatIsBoundToDataIsNoDisk(t *testing.T) {
	for name, toItself := range map[string]bool{"from elsewhere": false, "to itself": true} {
		t.Run(name, func(t *testing.T) {
			dir, data, point, table := boundData(t)
			if toItself {
				point = data
			}
			missesItsDisk(t, dir, point, table)
		})
	}
}

func TestAnEmptyMountPointOfAThirdDiskThatIsBoundToDataIsNoDisk(t *testing.T) {
	dir, _, _, table := boundData(t)
	missesItsDisk(t, dir, t.TempDir(), table)
}

func TestAFolderThatIsMovedWithItsDiskMissesNothing(t *testing.T) {
	dir, data, point, table := boundData(t)
	mountOn(t, data, "")
	check(t, NoteMount(dir, true))
	check(t, unix.Mount(dir, point, "", unix.MS_BIND|unix.MS_REC, ""))
	expectSigns(t, point, table, Mount{Uncopied: true})
}

func TestAListedDiskBehindALinkIsExpected(t *testing.T) {
	dir, point, table := linkedData(t)
	check(t, os.WriteFile(table, []byte("LABEL=mail "+point+" ext4"), 0o600))
	expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	mountOn(t, point, "")
	expectSigns(t, dir, table, Mount{Uncopied: true})
}

func TestADiskThatIsMountedBehindALinkHidesNoMail(t *testing.T) {
	dir, point, table := linkedData(t)
	check(t, NoteMount(dir, true))
	mountOn(t, point, "")
	for range 2 {
		expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	}
	check(t, ForgetMount(dir))
	expectSigns(t, dir, table, Mount{})
}

func TestAFullDiskTakesTheSign(t *testing.T) {
	dir, point, _ := linkedData(t)
	mountOn(t, point, "")
	check(t, unix.Mount("", dir, "", unix.MS_REMOUNT, "size=16k"))
	if os.WriteFile(filepath.Join(dir, "photos"), make([]byte, 1<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	for _, uncopied := range []bool{true, false} {
		if err := NoteMount(dir, uncopied); err != nil || !apart(dir) || ReadMount(dir) != (Mount{Uncopied: uncopied}) {
			t.Errorf("%v, and the signs say %+v", err, ReadMount(dir))
		}
	}
}

func TestAFolderThatIsReadOnlyAtAStartMissesItsDisk(t *testing.T) {
	dir, data, _, table := boundData(t)
	unmount := mountOn(t, data, "")
	check(t, NoteMount(dir, true))
	unmount()
	check(t, unix.Mount("", dir, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
}

func TestASignThatStillHasAnEndIsRaised(t *testing.T) {
	dir, data, _, table := boundData(t)
	mountOn(t, data, "")
	check(t, errors.Join(NoteMount(dir, false), SignHere(dir).NoteEnd("0102"), NoteMount(dir, true)))
	expectSigns(t, dir, table, Mount{Uncopied: true})
}

func TestADiskIsKnownAtAnotherPathAndWhenItIsEmptied(t *testing.T) {
	dir, point, table := linkedData(t)
	disk := newDisk(t)
	mountOn(t, point, disk)
	data, longer := filepath.Join(dir, DataDir), point+"2"
	check(t, errors.Join(NoteMount(dir, true), os.Mkdir(longer, 0o700), os.Remove(data), os.Symlink(longer, data)))
	mountOn(t, longer, disk)
	expectSigns(t, dir, table, Mount{Uncopied: true})
	if birth(disk).IsZero() {
		t.Skip("this file system keeps no birth times")
	}
	for range 2 { // the token is put back
		check(t, os.Remove(filepath.Join(disk, readStub(dir).token)))
		expectSigns(t, dir, table, Mount{Uncopied: true})
	}
}

func TestACopyOfTheDiskTakesItsPlace(t *testing.T) {
	dir, data, _, table := boundData(t)
	disk, copy := newDisk(t), newDisk(t)
	mountOn(t, data, disk)
	check(t, errors.Join(NoteMount(dir, true), os.CopyFS(copy, os.DirFS(disk))))
	unmount := mountOn(t, data, copy)
	expectSigns(t, dir, table, Mount{Uncopied: true})
	unmount()
	expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
}

func TestAnEmptyMountPointThatIsBoundAtTheUpgradeIsNoDisk(t *testing.T) {
	for _, signs := range []bool{false, true} { // of format 2, and of format 3
		dir, data, point, table := boundData(t)
		if mountOn(t, data, point); signs {
			check(t, errors.Join(Save(filepath.Join(dir, pointFile), data+"\n"+data+"\n"), Save(filepath.Join(dir, MountedFile), "mail")))
		}
		check(t, ExpectMount(dir, table, time.Now()))
		expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	}
}

func TestTheFirstSignOfADiskDoesNotSayThatFriendsHaveAll(t *testing.T) {
	dir, point, table := linkedData(t)
	mountOn(t, point, "")
	check(t, os.WriteFile(filepath.Join(point, "store"), nil, 0o600))
	expectSigns(t, dir, table, Mount{Uncopied: true})
}

func TestAVolumeThatTakesTheDisksPlaceIsMissed(t *testing.T) {
	for _, givenUp := range []bool{false, true} {
		dir, data, volume, table := boundData(t)
		unmount := mountOn(t, data, "")
		check(t, NoteMount(dir, false))
		unmount()
		unmount = mountOn(t, data, volume)
		if expectSigns(t, dir, table, Mount{Elsewhere: true}); givenUp {
			check(t, os.Remove(filepath.Join(dir, MountedFile)))
		} else {
			check(t, ForgetMount(dir))
		}
		expectSigns(t, dir, table, Mount{})
		check(t, NoteMount(dir, true))
		unmount()
		expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
		mountOn(t, data, volume)
		expectSigns(t, dir, table, Mount{Uncopied: true})
		mountOn(t, data, "") // it was an empty mount point after all
		expectSigns(t, dir, table, Mount{Elsewhere: true, UncopiedElsewhere: true})
	}
}
